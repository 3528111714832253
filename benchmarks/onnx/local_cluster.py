"""A local cluster with one controller and one gateway, for the scripts in this directory."""

import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Cluster:
    modelpool: Path
    directory: Path

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self.modelpool, *arguments, f"--dir={self.directory}"], text=True)

    def list_nodes(self, role: str) -> list[Any]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]

    def push_artifacts(self, *files: Path) -> dict[Path, str]:
        """Returns the digest of each file."""
        rows = (line.split(maxsplit=1) for line in self.run_command("push", *files).splitlines())
        return {Path(file): digest for digest, file in rows}

    def replace_models(self, models: list[dict[str, Any]]) -> None:
        (self.directory / "pool.json").write_text(json.dumps({"models": models}))
        self.run_command("apply", "--prune", "--reapprove", "-f", self.directory / "pool.json")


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
