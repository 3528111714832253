#!/usr/bin/env python3
"""Times a change of one model's quota in a local pool of idle models, and reports each role's CPU time for it.

The CPU time that a role uses while nothing changes is reported separately, and subtracted. With --whole-pool, each change
sends the whole pool, which is the only way in 0.4.0.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

IDLE_SECONDS = 10
WARM_UP_CHANGE_COUNT = 20
ROLES = ("controller", "gateway")


class Pool:
    """The admin API and the processes of the local cluster in `directory`."""

    def __init__(self, directory: Path) -> None:
        manifest = json.loads((directory / "cluster.json").read_text())
        self.nodes: list[dict[str, Any]] = manifest["nodes"]
        self.token = Path(manifest["admin_token_file"]).read_text().strip()
        self.address = next(node["http"] for node in self.nodes if node["role"] == "controller")

    def put_json(self, path: str, body: object) -> float:
        """Returns the seconds until the acknowledgement."""
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(
            f"http://{self.address}{path}", json.dumps(body).encode(), headers, method="PUT"
        )
        start = time.monotonic()
        with urllib.request.urlopen(request, timeout=120) as response:
            response.read()
        return time.monotonic() - start

    def read_cpu_seconds(self, role: str) -> float:
        """Returns the sum over the nodes of `role`."""
        paths = (Path(f"/proc/{node['pid']}/stat") for node in self.nodes if node["role"] == role)
        ticks = sum(int(field) for path in paths for field in path.read_text().rsplit(")", 1)[1].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")


def measure_changes(pool: Pool, digest: str, options: argparse.Namespace) -> None:
    models: list[dict[str, object]] = [
        {
            "name": f"model-{index}",
            "approved_digests": [digest],
            "quota": {"rate": 1},
            "standby_replicas": 0,
            "prefetch": False,
        }
        for index in range(options.models)
    ]
    pool.put_json("/v1/pool", {"models": models})

    def change_quota(index: int) -> float:
        model = models[index * 7919 % len(models)]
        model["quota"] = {"rate": index + 2}
        if options.whole_pool:
            return pool.put_json("/v1/pool", {"models": models})
        return pool.put_json(f"/v1/pool/models/{model['name']}", model)

    for index in range(WARM_UP_CHANGE_COUNT):
        change_quota(index)
    before_idle = {role: pool.read_cpu_seconds(role) for role in ROLES}
    time.sleep(IDLE_SECONDS)
    before_changes = {role: pool.read_cpu_seconds(role) for role in ROLES}
    start = time.monotonic()
    latencies = [change_quota(WARM_UP_CHANGE_COUNT + index) for index in range(options.changes)]
    elapsed_seconds = time.monotonic() - start
    for role in ROLES:
        idle_cores = (before_changes[role] - before_idle[role]) / IDLE_SECONDS
        change_seconds = pool.read_cpu_seconds(role) - before_changes[role] - idle_cores * elapsed_seconds
        print(
            f"all {role}s: {idle_cores:.2f} cores idle, {1000 * change_seconds / options.changes:.1f} CPU ms per change"
        )
    print(
        f"acknowledged after {1000 * statistics.median(latencies):.0f} ms (median), {1000 * max(latencies):.0f} ms (maximum)"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", type=int, default=20_000)
    parser.add_argument("--changes", type=int, default=50)
    parser.add_argument("--whole-pool", action="store_true")
    parser.add_argument("--executable", default=str(Path(__file__).resolve().parents[2] / "bin" / "modelpool"))
    options = parser.parse_args()

    def run_command(*arguments: object) -> str:
        return subprocess.check_output([options.executable, *map(str, arguments)], text=True)

    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory, "cluster")
        artifact = Path(temporary_directory, "artifact")
        artifact.write_text('{"compute_ms": 1, "load_ms": 0, "compute": "wait"}\n')
        try:
            run_command("up", "--dir", directory, "--empty", "--workers", 1, "--gateways", 3, "--controllers", 3)
            measure_changes(Pool(directory), run_command("push", "--dir", directory, artifact).split()[0], options)
        finally:
            run_command("down", "--dir", directory)


if __name__ == "__main__":
    main()
