#!/usr/bin/env python3
"""Times the load of a large synthetic model on one two-slot worker: from the store, and then from the worker's disk.

Run it on two CPUs. A load lasts from the change of the pool until the gateway calls the model ready, and includes 3 s
of load_ms. With "busy", a standard model saturates both slots. With "disk", the artifact is not in the page cache.
"""

import argparse
import contextlib
import http.client
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# A virtual machine may return memory to its host once it has been free for some seconds.
SETTLE_SECONDS = 6
BUSY_CLIENT_COUNT = 3


class Pool:
    def __init__(self, installation: Path, directory: Path) -> None:
        self.program = installation / "bin/modelpool"
        self.directory = directory

    def run_command(self, *arguments: str) -> str:
        command = [str(self.program), *arguments, "--dir", str(self.directory / "cluster")]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_node(self, role: str) -> Any:
        nodes = json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]
        return next(node for node in nodes if node["role"] == role)

    def send_request(self, role: str, method: str, path: str, body: object = None) -> int:
        token = (self.directory / "cluster/admin.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}"} if role == "controller" else {}
        with contextlib.closing(http.client.HTTPConnection(self.get_node(role)["http"])) as connection:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            return connection.getresponse().status

    def push_model(self, name: str, load_ms: int, size_mib: int) -> dict[str, object]:
        path = self.directory / name
        with path.open("wb") as file:
            file.write(json.dumps({"compute_ms": 100, "load_ms": load_ms, "compute": "burn"}).encode() + b"\n")
            block = os.urandom(1 << 20)
            for _ in range(size_mib - 1):
                file.write(block)
        digest = self.run_command("push", str(path)).split()[0]
        path.unlink()
        limits = {"quota": {"rate": 1000}, "reserve": {"replicas": 1}, "memory": f"{size_mib}MiB"}
        return {"name": name, "approved_digests": [digest], **limits}

    def apply_models(self, *models: dict[str, object]) -> float:
        """Returns the seconds until the last of models is ready."""
        start_time = time.monotonic()
        status = self.send_request("controller", "PUT", "/v1/pool?prune=true&reapprove=true", {"models": models})
        if status != 200:
            raise RuntimeError(f"PUT /v1/pool returned {status}")
        while self.send_request("gateway", "GET", f"/v2/models/{models[-1]['name']}/ready") != 200:
            time.sleep(0.05)
        return time.monotonic() - start_time

    def set_page_cache(self, role: str, resident: bool) -> None:
        os.sync()
        for path in filter(Path.is_file, Path(self.get_node(role)["data_dir"]).rglob("*")):
            with path.open("rb", buffering=0) as file:
                while resident and file.read(1 << 20):
                    pass
                if not resident:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    @contextlib.contextmanager
    def saturate_slots(self, client_count: int) -> Iterator[None]:
        stopped = threading.Event()
        request = {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}]}

        def send_requests() -> None:
            while not stopped.is_set():
                if self.send_request("gateway", "POST", "/v2/models/neighbour/infer", request) != 200:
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
    neighbour, large = pool.push_model("neighbour", 0, 32), pool.push_model("large", 3000, size_mib)
    for source, client_count in [("store", 0), *((s, c) for s in ("cache", "disk") for c in (0, BUSY_CLIENT_COUNT))]:
        pool.apply_models(neighbour)
        pool.set_page_cache("store", source == "store")
        pool.set_page_cache("worker", source == "cache")
        with pool.saturate_slots(client_count):
            time.sleep(SETTLE_SECONDS)
            seconds = pool.apply_models(neighbour, large)
        print(f"{source} {'busy' if client_count else 'idle'} {seconds:.1f} s", end="; ", flush=True)
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=Path, help="a checkout or an installation")
    parser.add_argument("--size-mib", type=int, default=2048)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        pool = Pool(arguments.installation.resolve(), Path(directory))
        pool.run_command("up", "--empty", "--controllers=1", "--gateways=1", "--workers=1", "--worker-memory=3GiB")
        try:
            measure_loads(pool, arguments.size_mib)
        finally:
            pool.run_command("down")


if __name__ == "__main__":
    main()
