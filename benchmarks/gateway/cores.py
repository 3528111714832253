#!/usr/bin/env python3
"""Measures a real gateway's gRPC requests per second on one core and on several, in front of EchoWorkers.java."""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from load import Load, Server, create_request
from run import DIRECTORY, find_free_port, run_command, start_server

CPUS = sorted(os.sched_getaffinity(0))
WARM_UP_RUNS = 5
# The times in a result vary by a few digits.
MAX_RESULT_DIFFERENCE_BYTES = 6


def pin_command(cpus: list[int], *command: str | Path) -> list[str]:
    """Return the command, confined to cpus."""
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


def read_thread_nanoseconds(pid: int) -> Counter[str]:
    """Return the CPU nanoseconds of the routing thread, and of all threads but the JIT compilers."""
    nanoseconds: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name, used = (thread / "comm").read_text(), int((thread / "schedstat").read_text().split()[0])
            nanoseconds["routing"] += used * name.startswith("gateway-")
            nanoseconds["all"] += used * ("Compiler" not in name)
    return nanoseconds


def send_load(server: Server, directory: Path, *options: str) -> tuple[int, float]:
    """Run h2load, and return the number of replies and the mean length of their messages."""
    url, headers, body = create_request(server, Load("grpc", "served", element_bytes=128))
    (directory / "body").write_bytes(body)
    command = pin_command(CPUS[-3:-1], "h2load", url, f"--data={directory}/body", *options)
    output = run_command(*command, *(f"--header={header}" for header in headers))
    reply_count, data_bytes = (int(re.findall(pattern, output)[0]) for pattern in (r"(\d+) succeeded", r"(\d+)\) data"))
    return reply_count, data_bytes / max(1, reply_count)


def measure_rate(server: Server, directory: Path, seconds: int) -> str:
    """Saturate the gateway. A refusal has no message, so the replies must have the mean length of a result."""
    _, result_bytes = send_load(server, directory, "--requests=20")
    start_nanoseconds = read_thread_nanoseconds(server.pid)
    options = [f"--duration={seconds}", "--clients=8", "--threads=2", "--max-concurrent-streams=128"]
    reply_count, reply_bytes = send_load(server, directory, *options)
    nanoseconds = read_thread_nanoseconds(server.pid) - start_nanoseconds
    is_complete = result_bytes > 0 and abs(reply_bytes - result_bytes) <= MAX_RESULT_DIFFERENCE_BYTES
    return (
        f"{reply_count / seconds:8.0f}/s, {nanoseconds['all'] / reply_count / 1000:5.1f} us CPU,"
        f" {nanoseconds['routing'] / reply_count / 1000:5.1f} on the routing thread"
        + ("" if is_complete else "; INVALID: some replies are not results")
    )


def start_pool(stack: ExitStack, home: Path, directory: Path, worker_count: int) -> list[str]:
    """Start a controller and the echo workers, and return the command of the cluster's gateway, which is stopped."""
    modelpool, cluster = pin_command(CPUS[-1:], home / "bin/modelpool"), f"--dir={directory}/cluster"
    stack.callback(run_command, *modelpool, "down", cluster)
    run_command(*modelpool, "up", cluster, "--empty", "--gateways=1", "--controllers=1", "--workers=1")
    (directory / "model").write_text('{"compute_ms": 0}\n')
    digest = run_command(*modelpool, "push", cluster, directory / "model").split()[0]
    model = {"name": "served", "runtime": "synthetic", "approved_digests": [digest], "memory": "64MiB"}
    (directory / "pool.json").write_text(json.dumps({"models": [model | {"quota": {"rate": 1_000_000}}]}))
    run_command(*modelpool, "apply", cluster, "-f", directory / "pool.json")
    nodes = {node["role"]: node for node in json.loads((directory / "cluster/cluster.json").read_text())["nodes"]}
    # A gateway that is killed would stay registered, and keep its share of the quota.
    os.kill(nodes["gateway"]["pid"], signal.SIGTERM)
    os.kill(nodes["worker"]["pid"], signal.SIGKILL)
    command: list[str] = nodes["gateway"]["command"]
    java = [f"{os.environ['JAVA_HOME']}/bin/java", f"@{home}/conf/common.options", "-cp", f"{home}/lib/*"]
    controller = command[command.index("--controllers") + 1]
    arguments = ["plaintext", controller, digest, str(worker_count), str(max(2, 1024 // worker_count)), "1", "0"]
    workers = pin_command(CPUS[-1:], *java, DIRECTORY / "EchoWorkers.java", *arguments)
    stack.callback(stack.enter_context(subprocess.Popen(workers, stderr=subprocess.DEVNULL)).kill)
    return command


def main() -> None:
    """Start one gateway for each number of cores, and run them alternately."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=lambda text: Path(text).resolve())
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 4], help="the last three CPUs run the rest")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=4, help="length of one run")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        command = start_pool(stack, arguments.installation, directory, arguments.workers)
        servers = {}
        for core_count in arguments.cores:
            ports = {name: find_free_port() for name in ("--http-port", "--grpc-port", "--link-port")}
            for name, value in (ports | {"--id": f"cores-{core_count}"}).items():
                command[command.index(name) + 1] = str(value)
            gateway = pin_command(CPUS[:core_count], *command, "--warm-up-limit=0s", "--drain-delay=0s")
            servers[core_count] = stack.enter_context(start_server(gateway, ports["--http-port"], ports["--grpc-port"]))
        for server in servers.values():
            while send_load(server, directory, "--requests=1")[1] == 0:
                time.sleep(0.5)
        for run_index in range(WARM_UP_RUNS + 3):
            for core_count, server in servers.items():
                report = measure_rate(server, directory, arguments.seconds)
                if run_index >= WARM_UP_RUNS:
                    print(f"{core_count} cores: {report}", flush=True)


if __name__ == "__main__":
    main()
