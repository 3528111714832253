"""A local cluster with one worker, for the benchmarks in this directory."""

import contextlib
import http.client
import json
import subprocess
import tempfile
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

    def apply_models(self, *models: dict[str, object]) -> float:
        """Returns the seconds until the last of models is ready."""
        start_time = time.monotonic()
        status = self.send_request("controller", "PUT", "/v1/pool?prune=true&reapprove=true", {"models": models})
        if status != 200:
            raise RuntimeError(f"PUT /v1/pool returned {status}")
        while self.send_request("gateway", "GET", f"/v2/models/{models[-1]['name']}/ready") != 200:
            time.sleep(0.05)
        return time.monotonic() - start_time


@contextlib.contextmanager
def start_pool(installation: Path) -> Iterator[Pool]:
    with tempfile.TemporaryDirectory() as directory:
        pool = Pool(installation.resolve(), Path(directory))
        pool.run_command("up", "--empty", "--controllers=1", "--gateways=1", "--workers=1", "--worker-memory=3GiB")
        try:
            yield pool
        finally:
            pool.run_command("down")
