#!/usr/bin/env python3
"""Times the load of a large synthetic model on one two-slot worker: from the store, and then from the worker's disk.

Run it on two CPUs. A load lasts from the change of the pool until the gateway calls the model ready, and includes 3 s
of load_ms. With "busy", a standard model saturates both slots. With "disk", the artifact is not in the page cache.
"""

import argparse
import contextlib
import json
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from local_pool import Pool, start_pool

# A virtual machine may return memory to its host once it has been free for some seconds.
SETTLE_SECONDS = 6
BUSY_CLIENT_COUNT = 3


def push_model(pool: Pool, name: str, load_ms: int, size_mib: int) -> dict[str, object]:
    path = pool.directory / name
    with path.open("wb") as file:
        file.write(json.dumps({"compute_ms": 100, "load_ms": load_ms, "compute": "burn"}).encode() + b"\n")
        block = os.urandom(1 << 20)
        for _ in range(size_mib - 1):
            file.write(block)
    digest = pool.run_command("push", str(path)).split()[0]
    path.unlink()
    limits = {"quota": {"rate": 1000}, "reserve": {"replicas": 1}, "memory": f"{size_mib}MiB"}
    return {"name": name, "approved_digests": [digest], **limits}


def set_page_cache(pool: Pool, role: str, resident: bool) -> None:
    os.sync()
    for path in filter(Path.is_file, Path(pool.get_node(role)["data_dir"]).rglob("*")):
        with path.open("rb", buffering=0) as file:
            while resident and file.read(1 << 20):
                pass
            if not resident:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def saturate_slots(pool: Pool, client_count: int) -> Iterator[None]:
    stopped = threading.Event()
    request = {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}]}

    def send_requests() -> None:
        while not stopped.is_set():
            if pool.send_request("gateway", "POST", "/v2/models/neighbour/infer", request) != 200:
                time.sleep(0.05)

    clients = [threading.Thread(target=send_requests) for _ in range(client_count)]
    for client in clients:
        client.start()
    try:
        yield
    finally:
        stopped.set()
        for client in clients:
            client.join()


def measure_loads(pool: Pool, size_mib: int) -> None:
    neighbour, large = push_model(pool, "neighbour", 0, 32), push_model(pool, "large", 3000, size_mib)
    for source, client_count in [("store", 0), *((s, c) for s in ("cache", "disk") for c in (0, BUSY_CLIENT_COUNT))]:
        pool.apply_models(neighbour)
        set_page_cache(pool, "store", source == "store")
        set_page_cache(pool, "worker", source == "cache")
        with saturate_slots(pool, client_count):
            time.sleep(SETTLE_SECONDS)
            seconds = pool.apply_models(neighbour, large)
        print(f"{source} {'busy' if client_count else 'idle'} {seconds:.1f} s", end="; ", flush=True)
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=Path, help="a checkout or an installation")
    parser.add_argument("--size-mib", type=int, default=2048)
    arguments = parser.parse_args()
    with start_pool(arguments.installation) as pool:
        measure_loads(pool, arguments.size_mib)


if __name__ == "__main__":
    main()
