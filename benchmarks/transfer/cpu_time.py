#!/usr/bin/env python3
"""Prints the CPU seconds per GiB that the transfer and load of a large artifact cost its sender and its receiver.

Usage: benchmarks/transfer/cpu_time.py INSTALLATION [--size-mib N] [--repeats N] [--plaintext]

Of two workers, the first reads each artifact from the store, and the second then reads it from the first. A receiver's
time includes the verification for its load. The JIT compilers and the first touch of memory are shown apart.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

MIB = 1 << 20
SEPARATE_THREADS = {"C1 CompilerThre": "compilers", "C2 CompilerThre": "compilers", "artifact-pages": "first touch"}


class Cluster:
    def __init__(self, installation: Path, directory: Path) -> None:
        self.program = installation / "bin/modelpool"
        self.directory = directory

    def run_command(self, *arguments: str) -> str:
        command = [str(self.program), *arguments, "--dir", str(self.directory / "cluster")]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def list_process_ids(self) -> dict[str, int]:
        nodes = json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]
        return {node["id"]: node["pid"] for node in nodes if node["role"] in ("worker", "store")}

    def push_artifact(self, size_mib: int) -> str:
        path = self.directory / "artifact"
        block = os.urandom(MIB)
        with path.open("wb") as file:
            file.write(b'{"compute_ms": 1, "load_ms": 0, "compute": "wait"}\n')
            for _ in range(size_mib):
                file.write(block)
        start_time = time.monotonic()
        digest = self.run_command("push", str(path)).split()[0]
        print(f"push: {time.monotonic() - start_time:.2f} s")
        path.unlink()
        return digest

    def load_replicas(self, name: str, digest: str, replica_count: int, on_poll: Callable[[], None]) -> None:
        model = {"name": name, "approved_digests": [digest], "quota": {"rate": 10}, "prefetch": False}
        path = self.directory / "pool.json"
        path.write_text(
            json.dumps({"models": [{**model, "standby_replicas": 0, "reserve": {"replicas": replica_count}}]})
        )
        self.run_command("apply", "--prune", "-f", str(path))
        while len(self.find_log_lines(f"replica of {name} is ready")) < replica_count:
            on_poll()
            time.sleep(0.2)
        on_poll()

    def find_log_lines(self, text: str) -> dict[str, str]:
        """Returns the last line that contains text, for each worker that has logged one."""
        logs = (self.directory / "cluster/logs").glob("worker-*.log")
        return {log.stem: line for log in logs for line in log.read_text().splitlines() if text in line}

    def read_fetch_times(self, digest: str) -> dict[str, float]:
        """Returns the seconds that the fetch of digest took on each worker that has fetched it."""
        return {name: int(line.split()[-2]) / 1000 for name, line in self.find_log_lines(f"fetched {digest}").items()}


class CpuMeter:
    """Sums the CPU time of the nodes' threads from its creation on. A thread that ends keeps its last sample."""

    def __init__(self, process_ids: dict[str, int]) -> None:
        self.process_ids = process_ids
        self.latest: dict[tuple[str, str, str], int] = {}
        self.sample_threads()
        self.initial = dict(self.latest)

    def sample_threads(self) -> None:
        for node, process_id in self.process_ids.items():
            for thread in Path(f"/proc/{process_id}/task").iterdir():
                with contextlib.suppress(OSError):
                    group = SEPARATE_THREADS.get((thread / "comm").read_text().strip(), "")
                    self.latest[node, group, thread.name] = int((thread / "schedstat").read_text().split()[0])

    def format_cost(self, node: str, size_mib: int) -> str:
        nanos: Counter[str] = Counter()
        for key, value in self.latest.items():
            if key[0] == node:
                nanos[key[1]] += value - self.initial.get(key, 0)
        return " + ".join(f"{nanos[group] / 1e9 * 1024 / size_mib:.2f} {group}".strip() for group in sorted(nanos))


def measure_artifact(cluster: Cluster, name: str, size_mib: int) -> None:
    digest = cluster.push_artifact(size_mib)
    sender = "store-0"
    for replica_count in (1, 2):
        meter = CpuMeter(cluster.list_process_ids())
        cluster.load_replicas(name, digest, replica_count, meter.sample_threads)
        fetch_times = cluster.read_fetch_times(digest)
        (receiver,) = fetch_times.keys() - {sender}
        costs = "; ".join(f"{node} {meter.format_cost(node, size_mib)}" for node in (sender, receiver))
        print(f"{sender} to {receiver}: {fetch_times[receiver]:.2f} s; CPU s/GiB: {costs}", flush=True)
        sender = receiver


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=Path)
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--plaintext", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.installation.resolve(), Path(directory))
        sizes = ["--controllers=1", "--gateways=1", "--workers=2", f"--worker-memory={3 * options.size_mib}MiB"]
        security = [] if options.plaintext else ["--tls"]
        cluster.run_command("up", "--empty", "--worker-bandwidth=10GB", *sizes, *security)
        try:
            for repeat in range(options.repeats):
                measure_artifact(cluster, f"model-{repeat}", options.size_mib)
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    main()
