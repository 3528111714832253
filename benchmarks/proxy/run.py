#!/usr/bin/env python3
"""Measures the proxy beside HAProxy, in front of four gateways with TLS. All traffic stays on this machine.

Needs tritonclient, curl, h2load and haproxy; `faults` also needs root. The variable INSTALLATION selects another build.

faults    what stock clients get while one gateway after another is paused, slowed, killed and partitioned
restart   the same during a rolling restart of every gateway
cost      latency, CPU time and memory when all is well
overload  the latency of a critical model beside a flood of large bulk requests, which is over its quota
clients   the Java client beside grpc-java; needs JAVA_HOME and Maven
"""

import argparse
import os
import re
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from clients import send_requests
from load import Load, Server, read_compiler_seconds, run_load
from servers import CHECKOUT, Endpoint, Pool, fetch_text, run_command

CPUS = ",".join(map(str, sorted(os.sched_getaffinity(0))))
REPEAT_COUNT = 3
RUN_SECONDS = 4
MAX_WARM_UP_ROUNDS = 8


def create_server(endpoint: Endpoint) -> Server:
    return Server(endpoint.pid, endpoint.http_port, endpoint.grpc_port, "https" if endpoint.authority_file else "http")


def describe_proxy(proxy: Endpoint) -> str:
    metrics = fetch_text(f"127.0.0.1:{proxy.http_port}", "/metrics", None) or ""
    counters = re.findall(r"^modelpool_proxy_(\w+)_total\S* (\S+)", metrics, re.MULTILINE)
    return " ".join(f"{name} {float(value):.0f}" for name, value in counters)


def describe_memory(endpoint: Endpoint) -> str:
    sizes = dict(re.findall(r"(VmRSS|VmHWM):\s*(\d+)", Path(f"/proc/{endpoint.pid}/status").read_text()))
    return f"resident {int(sizes['VmRSS']) >> 10} MiB, peak {int(sizes['VmHWM']) >> 10} MiB"


@contextmanager
def run_stock_clients(pool: Pool) -> Iterator[None]:
    proxy, haproxy = pool.start_proxy(), pool.start_haproxy(client_tls=True)
    with send_requests("haproxy", haproxy), send_requests("proxy", proxy):
        time.sleep(3)
        yield
        time.sleep(3)
    print("proxy", describe_proxy(proxy))


def stop_process(pid: int, seconds: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        os.kill(pid, signal.SIGCONT)


def measure_faults(pool: Pool) -> None:
    """Inject the gateway faults of the scenario gateway-faults."""
    paused, slowed, killed, partitioned = pool.gateways
    with run_stock_clients(pool):
        stop_process(paused["pid"], 8)
        time.sleep(4)
        for _ in range(120):
            stop_process(slowed["pid"], 0.05)
            time.sleep(0.05)
        time.sleep(4)
        pool.restart_gateway(killed, signal.SIGKILL, 5)
        time.sleep(4)
        host = partitioned["http"].rpartition(":")[0]
        router = partitioned["namespace"].removesuffix(partitioned["id"]) + "router"
        for verb, seconds in (("add", 8), ("delete", 0)):
            for direction in ("from", "to"):
                run_command("ip", "-n", router, "rule", verb, direction, host, "blackhole")
            time.sleep(seconds)


def measure_restart(pool: Pool) -> None:
    with run_stock_clients(pool):
        for gateway in pool.gateways:
            pool.restart_gateway(gateway, signal.SIGTERM)
            time.sleep(2)


def warm_up(pool: Pool, proxy: Endpoint, loads: list[Load]) -> None:
    """Send loads until the JIT compilers of the proxy and of a gateway are nearly idle."""
    pids = proxy.pid, pool.gateways[0]["pid"]
    for _ in range(MAX_WARM_UP_ROUNDS):
        compiler_seconds = sum(map(read_compiler_seconds, pids))
        for load in loads:
            run_load(create_server(proxy), load, 2, CPUS)
        if sum(map(read_compiler_seconds, pids)) - compiler_seconds < 0.2 * len(loads):
            return


def measure_cost(pool: Pool) -> None:
    proxy, haproxy = pool.start_proxy(), pool.start_haproxy(client_tls=False)
    gateway = pool.gateways[0]
    ports = (int(gateway[protocol].rpartition(":")[2]) for protocol in ("http", "grpc"))
    endpoints = {"direct": Endpoint(gateway["pid"], next(ports), next(ports), pool.authority_file)}
    endpoints |= {"haproxy": haproxy, "proxy": proxy}
    loads = [
        Load("grpc", "instant", in_flight=120, rate=3000, grpc_connections=30, staggered=True),
        Load("rest-json", "instant", in_flight=30, rate=3000, staggered=True),
        Load("grpc", "instant", 100_000, in_flight=32, rate=750, staggered=True),
    ]
    warm_up(pool, proxy, loads)
    for load in loads:
        for name, endpoint in list(endpoints.items()) * REPEAT_COUNT:
            measurement = run_load(create_server(endpoint), load, RUN_SECONDS, CPUS)
            print(f"{load.protocol:9} {load.element_bytes:6} B {name:7} {measurement}", flush=True)
    print("haproxy", describe_memory(haproxy))
    print("proxy", describe_memory(proxy), describe_proxy(proxy))


def measure_overload(pool: Pool) -> None:
    proxy, haproxy = pool.start_proxy(), pool.start_haproxy(client_tls=True)
    receipts = Load("rest-binary", "receipts", 100_000, in_flight=16, rate=200)
    flood = Load("grpc", "invoices", 4 << 20, in_flight=16, grpc_connections=4)
    run_load(create_server(proxy), Load("grpc", "invoices", 1 << 20, in_flight=4), RUN_SECONDS, CPUS)
    warm_up(pool, proxy, [Load("rest-binary", "instant", 100_000, in_flight=8), flood])
    with ThreadPoolExecutor() as executor:
        for name, endpoint in [("haproxy", haproxy), ("proxy", proxy)] * REPEAT_COUNT:
            server = create_server(endpoint)
            print(f"{name:7} alone  {run_load(server, receipts, RUN_SECONDS, CPUS)}")
            flooded = executor.submit(run_load, server, flood, RUN_SECONDS, CPUS)
            print(f"{name:7} beside {run_load(server, receipts, RUN_SECONDS, CPUS)}")
            print(f"{name:7} flood  {flooded.result()}", flush=True)
    print("proxy", describe_memory(proxy), describe_proxy(proxy))


def measure_clients(pool: Pool) -> None:
    libraries = pool.directory / "lib"
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
    run_command("mvn", "-q", "-f", CHECKOUT / "benchmarks/gateway/pom.xml", goal, f"-DoutputDirectory={libraries}")
    java = f"{os.environ['JAVA_HOME']}/bin/java"
    class_path = ["-cp", f"{pool.home}/lib/*:{libraries}/*:{libraries}"]
    run_command(f"{java}c", *class_path, "-d", libraries, CHECKOUT / "benchmarks/proxy/ClientCost.java")
    command = [java, f"@{pool.home}/conf/common.options", "-XX:+UseSerialGC", *class_path, "ClientCost"]
    for name in ["modelpool", "grpc-java"] * REPEAT_COUNT:
        print(run_command(*command, name, pool.gateways[0]["grpc"], pool.authority_file, "instant"), flush=True)


MEASUREMENTS = {
    "clients": measure_clients,
    "faults": measure_faults,
    "restart": measure_restart,
    "cost": measure_cost,
    "overload": measure_overload,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    for name in parser.parse_args().measurements:
        with ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            MEASUREMENTS[name](Pool(stack, directory, *(["--namespaces"] if name == "faults" else [])))


if __name__ == "__main__":
    main()
