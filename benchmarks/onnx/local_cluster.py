"""A local cluster with one controller and one gateway, for the scripts in this directory."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

START_TIMEOUT_SECONDS = 90


@dataclass(frozen=True)
class Cluster:
    modelpool: Path
    directory: Path

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self.modelpool, *arguments, f"--dir={self.directory}"], text=True)

    def list_nodes(self, role: str) -> list[Any]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]

    def list_holders(self, model_name: str) -> list[str]:
        """Returns the ids of the workers with a ready replica, those with more exclusive slots first."""
        workers = json.loads(self.run_command("status", "--json"))["workers"]
        holders = [
            (-replica["exclusive_slots"], worker["id"])
            for worker in workers
            for replica in worker["replicas"]
            if replica["model"] == model_name and replica["state"] == "ready"
        ]
        return [worker_id for _, worker_id in sorted(holders)]

    def push_artifacts(self, *files: Path) -> dict[Path, str]:
        """Returns the digest of each file."""
        rows = (line.split(maxsplit=1) for line in self.run_command("push", *files).splitlines())
        return {Path(file): digest for digest, file in rows}

    def replace_models(self, models: list[dict[str, Any]]) -> None:
        (self.directory / "pool.json").write_text(json.dumps({"models": models}))
        self.run_command("apply", "--prune", "--reapprove", "-f", self.directory / "pool.json")


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {START_TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.5)


def restart_node(stack: contextlib.ExitStack, node: Any, cpus: list[int]) -> int:
    """Returns the new process group. A node chooses its threads and its isolation by the CPUs that it has at its start."""
    if "pid" in node:
        os.killpg(node["pid"], signal.SIGKILL)
    command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), *node["command"]]
    with Path(node["log_file"]).open("ab") as log:
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))
    stack.callback(process.kill)
    return process.pid


def bind_process(process_id: int, cpus: list[int]) -> None:
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cpus)


@contextlib.contextmanager
def start_cluster(installation: Path | None, *options: str) -> Iterator[Cluster]:
    """Uses this checkout's build if installation is None. options are those of modelpool up."""
    build_script = Path(__file__).resolve().parents[2] / "bin/build"
    installation = installation or Path(subprocess.check_output([build_script], text=True).strip())
    with tempfile.TemporaryDirectory(prefix="modelpool-onnx-") as directory:
        cluster = Cluster(installation.resolve() / "bin/modelpool", Path(directory))
        try:
            cluster.run_command("up", "--empty", "--controllers=1", "--gateways=1", *options)
            yield cluster
        finally:
            cluster.run_command("down")
