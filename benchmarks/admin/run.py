#!/usr/bin/env python3
"""Times `status`, `describe` and `apply`, start of the JVM included, on a local cluster with many models.

It also times a one-line `apply` while many callers poll /v1/status, and reports the leader's CPU use meanwhile.
With the defaults, the cluster needs about 40 GiB of memory.
"""

import argparse
import json
import os
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any


class Cluster:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory

    def run_command(self, *arguments: object) -> str:
        command = [str(argument) for argument in [self.executable, *arguments, "--dir", self.directory]]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def time_command(self, *arguments: object) -> float:
        start_seconds = time.monotonic()
        self.run_command(*arguments)
        return time.monotonic() - start_seconds

    def find_node(self, node_id: str) -> Any:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return next(node for node in nodes if node["id"] == node_id)

    def fetch_status(self, address: str) -> bytes:
        authority = self.directory / "tls/ca.crt"
        context = ssl.create_default_context(cafile=authority) if authority.exists() else None
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        token = (self.directory / "admin.token").read_text().strip()
        opener.addheaders = [("Authorization", f"Bearer {token}")]
        with opener.open(f"{'https' if context else 'http'}://{address}/v1/status", timeout=60) as reply:
            return bytes(reply.read())


def push_artifacts(cluster: Cluster, model_count: int) -> list[str]:
    files = [cluster.directory / f"model-{index}" for index in range(model_count)]
    for file in files:
        file.write_text(json.dumps({"compute_ms": 30, "compute": "wait", "key": file.name}) + "\n")
    return [line.split()[0] for line in cluster.run_command("push", *files).splitlines()]


def write_pool(file: Path, digests: list[str], pinned_count: int, first_rate: int) -> None:
    lines = ["models:"]
    for index, digest in enumerate(digests):
        lines += [f"  - name: model-{index}", f"    approved_digests: [{digest}]", "    memory: 1MiB"]
        lines.append(f"    quota: {{rate: {first_rate if index == 0 else 5}}}")
        if index < pinned_count:
            lines.append("    reserve: {replicas: 1}")
    file.write_text("\n".join(lines) + "\n")


def wait_until_settled(cluster: Cluster, address: str) -> Any:
    deadline = time.monotonic() + 180
    while True:
        time.sleep(2)
        status = json.loads(cluster.fetch_status(address))
        if status["settled"] or time.monotonic() > deadline:
            return status


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def print_times(label: str, times: list[float]) -> None:
    print(f"{label:28}", *(f"{seconds:.2f}" for seconds in times), flush=True)


def measure_commands(cluster: Cluster, options: argparse.Namespace) -> None:
    digests = push_artifacts(cluster, options.models)
    pool = cluster.directory / "pool.yaml"
    rates = iter(range(10, 1000))

    def time_apply() -> float:
        write_pool(pool, digests, options.workers, next(rates))
        return cluster.time_command("apply", "-f", pool)

    print_times("apply, all digests new", [time_apply()])
    print_times("status, while loading", [cluster.time_command("status") for _ in range(options.repeats)])
    status = wait_until_settled(cluster, cluster.find_node("controller-0")["http"])
    print(f"settled: {status['settled']}, replicas: {sum(len(worker['replicas']) for worker in status['workers'])}")
    for arguments in [["status"], ["status", "--json"], ["describe", "model-0"]]:
        print_times(" ".join(arguments), [cluster.time_command(*arguments) for _ in range(options.repeats)])
    print_times("apply, one line", [time_apply() for _ in range(options.repeats)])

    leader = cluster.find_node(status["leader"])
    stopped = threading.Event()
    reply_sizes: list[int] = []

    def poll_status() -> None:
        while not stopped.is_set():
            reply_sizes.append(len(cluster.fetch_status(leader["http"])))

    threads = [threading.Thread(target=poll_status, daemon=True) for _ in range(options.pollers)]
    for thread in threads:
        thread.start()
    time.sleep(3)
    start_seconds, start_cpu_seconds, start_count = time.monotonic(), read_cpu_seconds(leader["pid"]), len(reply_sizes)
    print_times(f"apply, {options.pollers} pollers", [time_apply() for _ in range(options.repeats)])
    print_times(f"status, {options.pollers} pollers", [cluster.time_command("status") for _ in range(options.repeats)])
    seconds = time.monotonic() - start_seconds
    cores = (read_cpu_seconds(leader["pid"]) - start_cpu_seconds) / seconds
    print(
        f"leader: {cores:.2f} cores, {(len(reply_sizes) - start_count) / seconds:.0f} replies/s of {reply_sizes[-1]} bytes"
    )
    stopped.set()
    for thread in threads:
        thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--modelpool", type=Path, help="the command to time (default: a build of this checkout)")
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--models", type=int, default=2000)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--pollers", type=int, default=32)
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    build = Path(__file__).resolve().parents[2] / "bin/build"
    executable = options.modelpool or Path(subprocess.check_output([build], text=True).strip()) / "bin/modelpool"
    subprocess.run([executable, "train"], check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory(prefix="modelpool-admin") as directory:
        cluster = Cluster(executable, Path(directory))
        try:
            tls_options = ["--tls"] if options.tls else []
            cluster.run_command("up", "--empty", "--workers", options.workers, "--gateways", 4, *tls_options)
            measure_commands(cluster, options)
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    main()
