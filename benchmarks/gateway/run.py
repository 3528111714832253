#!/usr/bin/env python3
"""Measures one gateway on one core; README.md describes the comparisons."""

import argparse
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from load import PROTOCOLS, REST_HTTP2, Load, Server, read_compiler_seconds, run_load

DIRECTORY = Path(__file__).resolve().parent
CHECKOUT = DIRECTORY.parent.parent
MAX_WARM_UP_ROUNDS = 12
WARM_UP_SECONDS = 0.5
HAPROXY_CONFIGURATION = """
global
    nbthread 1
defaults
    mode http
    http-reuse always
    timeout connect 5s
    timeout client 30s
    timeout server 30s
listen rest
    bind 127.0.0.1:{http_port}
    http-request return status 429 content-type application/json string {{}} if {{ path_beg /v2/models/refused/ }}
    server upstream 127.0.0.1:{upstream.http_port}
listen grpc
    bind 127.0.0.1:{grpc_port} proto h2
    http-request return status 429 content-type application/json string {{}} if {{ path_beg /v2/models/refused/ }}
    server upstream 127.0.0.1:{upstream.grpc_port} proto h2
"""


def run_command(*command: str | Path) -> str:
    """Run a command and return its output."""
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def find_free_port() -> int:
    """Return a loopback port that is not in use."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextmanager
def start_server(command: list[str], http_port: int, grpc_port: int) -> Iterator[Server]:
    """Run a server until the context ends."""
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", grpc_port)) == 0:
                        break
                time.sleep(0.1)
            yield Server(process.pid, http_port, grpc_port)
        finally:
            process.terminate()


class Benchmark:
    """The servers and comparisons. The first CPU runs the server under test, the next three h2load."""

    def __init__(self, stack: ExitStack, cpus: list[int], seconds: float, repeat_count: int) -> None:
        self.stack, self.seconds, self.repeat_count = stack, seconds, repeat_count
        self.server_cpu = str(cpus[0])
        self.start_cpus = ",".join(map(str, cpus[:2]))
        self.load_cpus = ",".join(map(str, cpus[1:4]))
        self.other_cpus = ",".join(map(str, cpus[4:]))
        self.home = Path(run_command(CHECKOUT / "bin/build"))
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.java = run_command(
            "bash", "-c", f'. "{self.home}/bin/find-jdk.sh"; find_jdk javac; echo "$JAVA_HOME/bin/java"'
        )

    def start_standalone(self, implementation: str) -> Server:
        """Start StandaloneFrontend.java with the gateway's JVM options."""
        libraries = self.directory / "lib"
        if not libraries.exists():
            goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
            run_command(
                "env",
                f"JAVA_HOME={Path(self.java).parents[1]}",
                "mvn",
                "-q",
                "-f",
                DIRECTORY / "pom.xml",
                goal,
                f"-DoutputDirectory={libraries}",
            )
            run_command(
                f"{self.java}c",
                "-cp",
                f"{self.home}/lib/*:{libraries}/*",
                "-d",
                libraries,
                DIRECTORY / "StandaloneFrontend.java",
            )
        ports = find_free_port(), find_free_port()
        command = [
            "taskset",
            "-c",
            self.other_cpus,
            self.java,
            f"@{self.home}/conf/common.options",
            f"@{self.home}/conf/gateway.options",
        ]
        command += os.environ.get("MODELPOOL_GATEWAY_JAVA_OPTIONS", "").split()
        command += [
            "-cp",
            f"{self.home}/lib/*:{libraries}/*:{libraries}",
            "StandaloneFrontend",
            implementation,
            *map(str, ports),
        ]
        return self.stack.enter_context(start_server(command, *ports))

    def start_haproxy(self) -> Server:
        """Start HAProxy in front of a standalone front end, which stays on the other CPUs."""
        ports = find_free_port(), find_free_port()
        configuration = self.directory / "haproxy.cfg"
        upstream = self.start_standalone("netty")
        configuration.write_text(
            HAPROXY_CONFIGURATION.format(http_port=ports[0], grpc_port=ports[1], upstream=upstream)
        )
        return self.stack.enter_context(start_server(["haproxy", "-db", "-q", "-f", str(configuration)], *ports))

    def start_gateway(self, scheme: str) -> Server:
        """Start a cluster with one gateway, whose models need no compute time."""
        modelpool = ["taskset", "-c", self.other_cpus, str(self.home / "bin/modelpool")]
        cluster = ["--dir", str(self.directory / scheme)]
        self.stack.callback(run_command, *modelpool, "down", *cluster)
        options = ["--empty", "--gateways=1", "--controllers=1", "--workers=4", "--worker-slots=32"]
        run_command(*modelpool, "up", *cluster, *options, *(["--tls"] if scheme == "https" else []))
        artifact = self.directory / "model"
        artifact.write_text('{"compute_ms": 0, "load_ms": 0, "compute": "wait", "key": "benchmark"}\n')
        common = {
            "runtime": "synthetic",
            "approved_digests": run_command(*modelpool, "push", *cluster, artifact).split()[:1],
            "memory": "64MiB",
        }
        models = [
            {"name": "served", "quota": {"rate": 1_000_000}, "reserve": {"slots": 100, "replicas": 4}},
            {"name": "refused", "quota": {"rate": 1}, "reserve": {"slots": 0.1, "replicas": 1}},
            {
                "name": "critical",
                "priority": "critical",
                "deadline": "180ms",
                "quota": {"rate": 10_000},
                "reserve": {"slots": 2, "replicas": 2},
            },
        ]
        pool_file = self.directory / "pool.json"
        pool_file.write_text(json.dumps({"models": [model | common for model in models]}))
        run_command(*modelpool, "apply", *cluster, "-f", pool_file)
        while run_command(*modelpool, "status", *cluster, "--json").count('"ready"') < 7:
            time.sleep(0.5)
        node = self.read_gateway_node(scheme)
        server = Server(node["pid"], int(node["http"].rpartition(":")[2]), int(node["grpc"].rpartition(":")[2]), scheme)
        # The CPU time of the gateway's own warm-up would count as the requests'.
        while "warmed up" not in Path(node["log_file"]).read_text():
            time.sleep(0.5)
        # The model processes hash slowly until they are compiled.
        run_load(server, Load("grpc", "served"), 4, self.load_cpus)
        return server

    def read_gateway_node(self, scheme: str) -> Any:
        """Return the gateway's entry in cluster.json."""
        nodes = json.loads((self.directory / scheme / "cluster.json").read_text())["nodes"]
        return next(node for node in nodes if node["role"] == "gateway")

    def warm_up(self, server: Server, loads: list[Load]) -> None:
        """Run the loads until the JIT compiler is nearly idle, because its time would count as the requests'."""
        for _ in range(MAX_WARM_UP_ROUNDS):
            compiler_seconds = read_compiler_seconds(server.pid)
            for load in loads:
                run_load(server, replace(load, rate=0), WARM_UP_SECONDS, self.load_cpus)
            if read_compiler_seconds(server.pid) - compiler_seconds < 0.03 * WARM_UP_SECONDS * len(loads):
                return

    def compare_servers(self, servers: dict[str, Server], loads: list[Load]) -> None:
        """Warm the servers up, confine each to one CPU, and run every load on them alternately."""
        cases = [(name, load) for load in loads for name in servers if name != "grpc-java" or load.protocol == "grpc"]
        for name, server in servers.items():
            run_command("taskset", "--all-tasks", "-p", "-c", self.other_cpus, str(server.pid))
            self.warm_up(server, [load for case_name, load in cases if case_name == name])
            run_command("taskset", "--all-tasks", "-p", "-c", self.server_cpu, str(server.pid))
        for _ in range(self.repeat_count):
            for name, load in cases:
                measurement = run_load(servers[name], load, self.seconds, self.load_cpus)
                print(f"{name:10}{load.protocol:12}{load.model:8}{load.element_bytes:8} B {measurement}", flush=True)

    def measure_first_second(self, gateway: Server) -> None:
        """Restart the gateway on two CPUs, with and without its warm-up, and time its first second of 2,500 requests/s."""
        os.kill(gateway.pid, signal.SIGKILL)
        time.sleep(1)
        readiness_url = f"http://127.0.0.1:{gateway.http_port}/v2/health/ready"
        for limit in ("0s", "3s") * self.repeat_count:
            command = [
                "env",
                f"MODELPOOL_WARM_UP_LIMIT={limit}",
                "taskset",
                "-c",
                self.start_cpus,
                *self.read_gateway_node("http")["command"],
            ]
            start_seconds = time.monotonic()
            with start_server(command, gateway.http_port, gateway.grpc_port) as server:
                while subprocess.run(
                    ["curl", "--noproxy", "*", "-sf", readiness_url], capture_output=True, check=False
                ).returncode:
                    time.sleep(0.05)
                ready_seconds = time.monotonic() - start_seconds
                measurement = run_load(server, Load("grpc", "served", in_flight=1024, rate=2500), 1, self.other_cpus)
                print(f"warm-up limit {limit}, ready after {ready_seconds:.1f} s: {measurement}", flush=True)

    def measure_java_client(self) -> None:
        """Time small and large requests through the Java client."""
        for _ in range(self.repeat_count):
            for size in (100, 4 << 20):
                command = ["taskset", "-c", self.load_cpus, str(self.home / "bin/modelpool"), "measure", "served"]
                command += [f"--dir={self.directory}/http", f"--input-size={size}", f"--duration={self.seconds}s"]
                print(f"gateway   java-client served  {size:8} B {run_command(*command)}", flush=True)

    def measure_client_start(self, gateways: dict[str, Server]) -> None:
        """Time the first second of 3,000 requests/s from a new Java process on two CPUs."""
        classes = self.directory / "client-start"
        run_command(f"{self.java}c", "-cp", f"{self.home}/lib/*", "-d", classes, DIRECTORY / "ClientStart.java")
        for _ in range(self.repeat_count):
            for name, gateway in gateways.items():
                command = ["taskset", "-c", self.start_cpus, self.java, f"@{self.home}/conf/common.options"]
                command += ["-cp", f"{self.home}/lib/*:{classes}", "ClientStart", f"127.0.0.1:{gateway.grpc_port}"]
                command += ["served", *([f"{self.directory}/https/tls/ca.crt"] if gateway.scheme == "https" else [])]
                print(f"{name:10}new client {run_command(*command)}", flush=True)

    def measure_interference(self, gateway: Server) -> None:
        """Time a critical model at 500 requests/s, alone and beside each flood."""
        critical = Load("grpc", "critical", in_flight=4, rate=500, grpc_connections=1)
        floods = [
            None,
            Load("grpc", "refused", in_flight=4096, grpc_connections=64),
            Load("rest-json", "refused", in_flight=1024),
        ]
        floods += [Load(protocol, "served", 4 << 20, 8) for protocol in PROTOCOLS]
        for repeat_index in range(self.repeat_count + 1):
            for flood in floods:
                with ThreadPoolExecutor() as threads:
                    flooding = flood and threads.submit(run_load, gateway, flood, self.seconds + 0.5, self.load_cpus)
                    measurement = run_load(gateway, critical, self.seconds, self.other_cpus)
                description = f"{flood.protocol} {flood.model} {flood.element_bytes} B" if flood else "nothing"
                rate = f"{flooding.result().requests_per_second:.0f}/s" if flooding else ""
                if repeat_index > 0:
                    print(f"critical beside {description:30}{rate:>9}: {measurement}", flush=True)

    def measure_uploads(self, gateway: Server) -> None:
        """Time 4 MiB requests and a critical model, both beside a flood of refusals."""
        loads = {
            "refusals": (Load("grpc", "refused", in_flight=4096, grpc_connections=64), self.load_cpus),
            "uploads": (Load("grpc", "served", 4 << 20, 8), self.other_cpus),
            "critical": (Load("grpc", "critical", in_flight=4, rate=500, grpc_connections=1), self.other_cpus),
        }
        for repeat_index in range(self.repeat_count + 1):
            with ThreadPoolExecutor() as threads:
                runs = {
                    name: threads.submit(run_load, gateway, load, self.seconds, cpus)
                    for name, (load, cpus) in loads.items()
                }
            for name, run in runs.items():
                if repeat_index > 0:
                    print(f"{name:10}{run.result()}", flush=True)


def main() -> None:
    """Run the comparisons that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "comparisons",
        nargs="+",
        choices=("frontends", "saturated", "paced", "sizes", "interference", "uploads", "tls", "start", "client-start"),
    )
    parser.add_argument("--first-cpu", type=int, default=0, help="lowest CPU to use")
    parser.add_argument("--seconds", type=float, default=3, help="length of one run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case")
    arguments = parser.parse_args()
    cpus = [cpu for cpu in sorted(os.sched_getaffinity(0)) if cpu >= arguments.first_cpu]
    if len(cpus) < 6:
        parser.error(f"6 CPUs from --first-cpu on are needed, but there are {len(cpus)}")
    saturated = [
        Load(protocol, model, in_flight=256) for model in ("served", "refused") for protocol in (*PROTOCOLS, REST_HTTP2)
    ]
    with ExitStack() as stack:
        benchmark = Benchmark(stack, cpus, arguments.seconds, arguments.repeats)
        if "frontends" in arguments.comparisons:
            benchmark.compare_servers(
                {name: benchmark.start_standalone(name) for name in ("netty", "grpc-java")}, saturated
            )
        if arguments.comparisons == ["frontends"]:
            return
        gateway = {"gateway": benchmark.start_gateway("http")}
        tls = {"tls": benchmark.start_gateway("https")} if {"tls", "client-start"} & set(arguments.comparisons) else {}
        haproxy = {"haproxy": benchmark.start_haproxy()} if {"saturated", "paced"} & set(arguments.comparisons) else {}
        if "interference" in arguments.comparisons:
            benchmark.measure_interference(gateway["gateway"])
        if "uploads" in arguments.comparisons:
            benchmark.measure_uploads(gateway["gateway"])
        if "saturated" in arguments.comparisons:
            benchmark.compare_servers(gateway | haproxy, saturated)
        if "paced" in arguments.comparisons:
            paced = [
                Load(protocol, "served", in_flight=in_flight, rate=rate)
                for rate, in_flight in ((2500, 32), (20_000, 256))
                for protocol in PROTOCOLS
            ]
            benchmark.compare_servers(gateway | haproxy, paced)
        if "sizes" in arguments.comparisons:
            benchmark.measure_java_client()
            benchmark.compare_servers(
                gateway, [Load(protocol, "served", size, 1) for size in (100, 4 << 20) for protocol in PROTOCOLS]
            )
        if "tls" in arguments.comparisons:
            loads = [Load(protocol, "served", in_flight=64) for protocol in ("grpc", "rest-binary")]
            benchmark.compare_servers(gateway | tls, [*loads, Load("grpc", "served", in_flight=32, rate=2500)])
        if "client-start" in arguments.comparisons:
            benchmark.measure_client_start(gateway | tls)
        if "start" in arguments.comparisons:
            benchmark.measure_first_second(gateway["gateway"])


if __name__ == "__main__":
    main()
