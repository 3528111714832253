#!/usr/bin/env python3
"""Measures the leader of three real controllers that serve SyntheticNodes.java over TLS: its threads' CPU time, the
time in which it orders a surge's loads, and the recovery from its kill.

Ten processes have 400 workers and 4 gateways each, all on loopback. Each controller gets an eighth of the CPUs, and the
synthetic nodes get the rest; use 32. With fewer than 8, all processes share them, and the nodes are two processes.
"""

import argparse
import contextlib
import json
import os
import secrets
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CHECKOUT = Path(__file__).resolve().parents[2]
FIRST_PORT = 15740
WORKER_COUNT = 4000
GATEWAY_COUNT = 40
OBSERVATION_SECONDS = 20
# The columns of SyntheticNodes.java's output.
CONNECTED, LOST_SESSIONS, REPLICA_CHANGES, FETCHES, MIN_REVISION, PINNED_REPLICAS = range(1, 7)


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.1)


class Cluster:
    """Keeps its files in the working directory."""

    def __init__(self, home: str) -> None:
        self.home = home
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.token = secrets.token_hex(32)
        self.cpus = sorted(os.sched_getaffinity(0))
        self.controller_cpu_count = len(self.cpus) // 8
        self.process_count = 10 if self.controller_cpu_count else 2

    def run_command(self, arguments: str) -> int:
        environment = os.environ | {
            "MODELPOOL_CONTROLLERS": ",".join(f"localhost:{FIRST_PORT + index}" for index in range(3)),
            "MODELPOOL_TOKEN_FILE": "token",
            "MODELPOOL_CA_FILE": "ca/ca.crt",
        }
        command = [f"{self.home}/bin/modelpool", *arguments.split()]
        return subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=False).returncode

    def start_process(self, name: str, cpus: list[int], command: list[str]) -> None:
        with open(f"{name}.out", "a") as output, open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cpus or self.cpus)), *command], stdout=output, stderr=log
            )

    def start_node(self, role: str, name: str, cpus: list[int], options: str) -> None:
        arguments = f"{role} --id {name} --tls-dir tls/{role} --admin-token-file token {options}"
        self.start_process(name, cpus, [f"{self.home}/bin/modelpool", *arguments.split()])

    def start_controller(self, index: int) -> None:
        peers = ",".join(f"c{peer}=127.0.0.1:{FIRST_PORT + 6 + peer}" for peer in range(3))
        self.start_node(
            "controller",
            f"c{index}",
            self.cpus[index * self.controller_cpu_count : (index + 1) * self.controller_cpu_count],
            f"--http-port {FIRST_PORT + index} --link-port {FIRST_PORT + 3 + index}"
            f" --raft-port {FIRST_PORT + 6 + index} --peers {peers} --store https://localhost:{FIRST_PORT + 9}",
        )

    def start_pool(self, catalog_count: int, requested_count: int) -> None:
        script = CHECKOUT / "benchmarks/scale/write_pool.py"
        subprocess.run([sys.executable, script, str(catalog_count), str(requested_count)], check=True)
        Path("token").touch(0o600)
        Path("token").write_text(self.token)
        for role in ("store", "controller", "gateway", "worker"):
            self.run_command(f"certificates --authority-dir ca --role {role} --hosts localhost --output tls/{role}")
        self.start_node("store", "store", self.cpus, f"--http-port {FIRST_PORT + 9}")
        for index in range(3):
            self.start_controller(index)
        java = f"{os.environ['JAVA_HOME']}/bin/java"
        class_path = f"classes:{self.home}/lib/*"
        source = CHECKOUT / "benchmarks/scale/SyntheticNodes.java"
        subprocess.run([f"{java}c", "-cp", class_path, "-d", "classes", source], check=True)
        wait_until(lambda: self.run_command("bootstrap") == 0, 60)
        artifacts = " ".join(map(str, Path("artifacts").iterdir()))
        self.run_command(f"push --store https://localhost:{FIRST_PORT + 9} {artifacts}")
        links = ",".join(f"127.0.0.1:{FIRST_PORT + 3 + index}" for index in range(3))
        for index in range(self.process_count):
            counts = f"{WORKER_COUNT // self.process_count} {GATEWAY_COUNT // self.process_count}"
            arguments = f"SyntheticNodes tls {links} traffic.txt n{index} {counts}"
            self.start_process(
                f"n{index}",
                self.cpus[3 * self.controller_cpu_count :],
                [java, "-Xmx2g", "-XX:+UseSerialGC", "-cp", class_path, *arguments.split()],
            )
        wait_until(self.is_connected, 60)
        wait_until(lambda: self.run_command("apply -f pool.json") == 0, 60)

    def read_column(self, column: int) -> list[int]:
        """Returns the latest value of each synthetic process."""
        outputs = [Path(f"n{index}.out").read_text().split("\n") for index in range(self.process_count)]
        return [int(lines[-2].split()[column]) if len(lines) > 1 else 0 for lines in outputs]

    def is_connected(self) -> bool:
        return sum(self.read_column(CONNECTED)) == WORKER_COUNT

    def find_leader_index(self) -> int:
        return int(self.fetch_json(0, "status")["leader"][1:])

    def read_cpu_nanos(self, index: int) -> Counter[str]:
        """Returns the CPU time of a controller's threads in nanoseconds, by the first word of their names."""
        totals: Counter[str] = Counter()
        for task in Path(f"/proc/{self.processes[f'c{index}'].pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text().strip().split("-")[0]
                totals[name] += int((task / "schedstat").read_text().split()[0])
        return totals

    def fetch_json(self, index: int, path: str) -> Any:
        request = urllib.request.Request(
            f"https://localhost:{FIRST_PORT + index}/v1/{path}", headers={"Authorization": f"Bearer {self.token}"}
        )
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="ca/ca.crt"))
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=10) as response:
            return json.load(response)


def measure_threads(cluster: Cluster, leader_index: int, seconds: float) -> str:
    earlier = cluster.read_cpu_nanos(leader_index)
    fetch_count = sum(cluster.read_column(FETCHES))
    time.sleep(seconds)
    used = cluster.read_cpu_nanos(leader_index) - earlier
    shares = ", ".join(f"{name} {used[name] / seconds / 1e9:.1%}" for name in ("controller", "links", "history"))
    return f"busy: {shares}; {(sum(cluster.read_column(FETCHES)) - fetch_count) / seconds:.0f} fetches/s"


def measure_consoles(cluster: Cluster, leader_index: int) -> str:
    """Sends the calls of ten consoles for 10 s."""
    paths = ["overview", "overview?range_seconds=3600", "traffic?search=1", "traffic/receipt-triage-0", "utilization"]

    def poll_path(index: int) -> float:
        start = time.monotonic() + index / 4
        durations = []
        for due in (start + 2.5 * count for count in range(4)):
            time.sleep(max(0, due - time.monotonic()))
            sent = time.monotonic()
            cluster.fetch_json(leader_index, paths[index % len(paths)])
            durations.append(time.monotonic() - sent)
        return max(durations)

    with ThreadPoolExecutor(10) as executor:
        durations = executor.map(poll_path, range(10))
        return f"{measure_threads(cluster, leader_index, 10)}; slowest reply {max(durations):.2f} s"


def measure_surge(cluster: Cluster, leader_index: int) -> str:
    start = time.time()
    Path("surge.txt").replace("traffic.txt")
    threads = measure_threads(cluster, leader_index, 8)
    lines = [line.split() for log in Path().glob("n*.log") for line in log.read_text().splitlines()]
    delays = sorted(int(line[1]) / 1000 - start for line in lines if line[::2] == ["load", "invoice-classifier-0"])
    delays = [delay for delay in delays if delay > 0]
    times = [f"{share:.0%} after {delays[int(share * (len(delays) - 1))]:.2f} s" for share in (0.5, 0.9) if delays]
    return f"{len(delays)} loads, {', '.join(times)}; {threads}"


def measure_failover(cluster: Cluster) -> str:
    leader_index = cluster.find_leader_index()
    earlier = {column: sum(cluster.read_column(column)) for column in (LOST_SESSIONS, REPLICA_CHANGES)}
    pinned_counts = [sum(cluster.read_column(PINNED_REPLICAS))]
    cluster.processes[f"c{leader_index}"].kill()
    start = time.monotonic()
    last_incomplete = start
    failed_status_count = 0
    while time.monotonic() < start + OBSERVATION_SECONDS:
        try:
            cluster.fetch_json((leader_index + 1) % 3, "status")
        except OSError:
            failed_status_count += 1
        for _ in range(10):
            time.sleep(0.1)
            pinned_counts.append(sum(cluster.read_column(PINNED_REPLICAS)))
            last_incomplete = last_incomplete if cluster.is_connected() else time.monotonic()
    increases = {column: sum(cluster.read_column(column)) - value for column, value in earlier.items()}
    cluster.start_controller(leader_index)
    return (
        f"{sum(cluster.read_column(CONNECTED))} connected after {last_incomplete - start:.1f} s,"
        f" {increases[LOST_SESSIONS]} lost sessions, {increases[REPLICA_CHANGES]} replica changes,"
        f" pinned {pinned_counts[0]} to at least {min(pinned_counts)}, {failed_status_count} failed status calls"
    )


def measure_change(cluster: Cluster, rate: int) -> str:
    revision = max(cluster.read_column(MIN_REVISION))
    model = json.loads(Path("pool.json").read_text())["models"][-1]["name"]
    start = time.monotonic()
    exit_status = cluster.run_command(f"set quota {model} --rate {rate}")
    wait_until(lambda: min(cluster.read_column(MIN_REVISION)) > revision, 15)
    return f"set quota: exit status {exit_status}, on every worker after {time.monotonic() - start:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--home", help="an installation to measure instead of this checkout's")
    parser.add_argument("--catalog", type=int, default=0, help="further models without a reserve")
    parser.add_argument("--requested", type=int, default=0, help="how many of those get a request every second")
    parser.add_argument("--failovers", type=int, default=2)
    options = parser.parse_args()
    cluster = Cluster(options.home or subprocess.check_output([CHECKOUT / "bin/build"], text=True).strip())
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        try:
            cluster.start_pool(options.catalog, options.requested)
            leader_index = cluster.find_leader_index()
            print(f"start: {measure_threads(cluster, leader_index, 30)}", flush=True)
            print(f"steady: {measure_threads(cluster, leader_index, 10)}", flush=True)
            print(f"ten consoles: {measure_consoles(cluster, leader_index)}", flush=True)
            print(f"surge: {measure_surge(cluster, leader_index)}", flush=True)
            print(f"after the surge: {measure_threads(cluster, leader_index, 10)}", flush=True)
            for index in range(options.failovers):
                time.sleep(15 * min(index, 1))
                print(f"{measure_failover(cluster)}; {measure_change(cluster, 77 + index)}", flush=True)
        finally:
            for process in cluster.processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
