#!/usr/bin/env python3
"""Times the load of a large synthetic model on one two-slot worker: from the store, and then from the worker's disk.

Run it on two CPUs, and give a third to the other nodes with --other-cpu. A load lasts from the change of the pool until the gateway calls the model ready, and includes 3 s
of load_ms. With "busy", a standard model saturates both slots. With "memory", the worker has had time to keep a
verified image. With "disk", it has none, because a third model is loading, and the file is not in the page cache.
"""

import argparse
import os
import subprocess
import time
from pathlib import Path

from local_pool import Pool, start_pool

# A virtual machine may return memory to its host once it has been free for some seconds.
SETTLE_SECONDS = 6
BUSY_CLIENT_COUNT = 3


def set_page_cache(pool: Pool, role: str, resident: bool) -> None:
    os.sync()
    for path in filter(Path.is_file, Path(pool.get_node(role)["data_dir"]).rglob("*")):
        with path.open("rb", buffering=0) as file:
            while resident and file.read(1 << 20):
                pass
            if not resident:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_loads(pool: Pool, size_mib: int) -> None:
    neighbour, large = pool.push_model("neighbour", 100, 0, 32), pool.push_model("large", 100, 3000, size_mib)
    endless = pool.push_model("endless", 100, 100_000, 2)
    for source, client_count in [("store", 0), *((s, c) for s in ("memory", "disk") for c in (0, BUSY_CLIENT_COUNT))]:
        others = [endless, neighbour] if source == "disk" else [neighbour]
        pool.apply_models(*others)
        time.sleep(1)
        set_page_cache(pool, "store", source == "store")
        set_page_cache(pool, "worker", source == "memory")
        with pool.saturate_slots("neighbour", client_count):
            time.sleep(SETTLE_SECONDS)
            seconds = pool.apply_models(*others, large)
        print(f"{source} {'busy' if client_count else 'idle'} {seconds:.1f} s", end="; ", flush=True)
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=Path, help="a checkout or an installation")
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--other-cpu", type=int, help="the CPU of this script and of every node but the worker")
    arguments = parser.parse_args()
    with start_pool(arguments.installation) as pool:
        if arguments.other_cpu is not None:
            for pid in (os.getpid(), *(pool.get_node(role)["pid"] for role in ("controller", "gateway", "store"))):
                subprocess.run(["taskset", "-acp", str(arguments.other_cpu), str(pid)], check=True, capture_output=True)
        measure_loads(pool, arguments.size_mib)


if __name__ == "__main__":
    main()
