"""A local cluster with one worker, for the benchmarks in this directory."""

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

    def send_inference(self, model: str) -> bool:
        request = {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}]}
        return self.send_request("gateway", "POST", f"/v2/models/{model}/infer", request) == 200

    def push_model(self, name: str, compute_ms: int, load_ms: int, size_mib: int) -> dict[str, object]:
        """Returns the pool file's entry for a new synthetic model that burns CPU time."""
        path = self.directory / name
        with path.open("wb") as file:
            file.write(json.dumps({"compute_ms": compute_ms, "load_ms": load_ms, "compute": "burn"}).encode() + b"\n")
            block = os.urandom(1 << 20)
            for _ in range(size_mib - 1):
                file.write(block)
        digest = self.run_command("push", str(path)).split()[0]
        path.unlink()
        limits = {"quota": {"rate": 1000}, "reserve": {"replicas": 1}, "memory": f"{size_mib}MiB"}
        return {"name": name, "approved_digests": [digest], **limits}

    @contextlib.contextmanager
    def saturate_slots(self, model: str, client_count: int) -> Iterator[list[float]]:
        """Yields the times at which results arrive."""
        stopped = threading.Event()
        result_times: list[float] = []

        def send_requests() -> None:
            while not stopped.is_set():
                if self.send_inference(model):
                    result_times.append(time.monotonic())
                else:
                    time.sleep(0.05)

        clients = [threading.Thread(target=send_requests) for _ in range(client_count)]
        for client in clients:
            client.start()
        try:
            yield result_times
        finally:
            stopped.set()
            for client in clients:
                client.join()

    def apply_models(self, *models: dict[str, object]) -> float:
        """Returns the seconds until the last of models is ready."""
        start_time = time.monotonic()
        status = self.send_request("controller", "PUT", "/v1/pool?prune=true&reapprove=true", {"models": models})
        if status != 200:
            raise RuntimeError(f"PUT /v1/pool returned {status}")
        while self.send_request("gateway", "GET", f"/v2/models/{models[-1]['name']}/ready") != 200:
            time.sleep(0.02)
        return time.monotonic() - start_time


@contextlib.contextmanager
def start_pool(installation: Path, slot_count: int = 2) -> Iterator[Pool]:
    with tempfile.TemporaryDirectory() as directory:
        pool = Pool(installation.resolve(), Path(directory))
        sizes = ["--controllers=1", "--gateways=1", "--workers=1", "--worker-memory=3GiB"]
        pool.run_command("up", "--empty", f"--worker-slots={slot_count}", *sizes)
        try:
            yield pool
        finally:
            pool.run_command("down")
