#!/usr/bin/env python3
"""Measures the CPU time per request of a gateway's front end, the proxy and the Java client; see README.md."""

import argparse
import json
import os
import random
import re
import socket
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(DIRECTORY.parent / "gateway"))

from load import encode_field

CPUS = sorted(os.sched_getaffinity(0))
MAX_WARM_UP_ROUNDS = 30
# The times in a result vary by a few digits.
MAX_RESULT_DIFFERENCE_BYTES = 6


@dataclass(frozen=True)
class Load:
    """One kind of request. With a float_count, the input is an FP32 tensor. The model "echo" returns its input."""

    protocol: str
    element_bytes: int
    in_flight: int
    request_count: int
    model: str = "label"
    float_count: int = 0

    def __str__(self) -> str:
        size = f"{self.float_count}-floats" if self.float_count else f"{self.element_bytes}-bytes"
        return f"{self.protocol} {size} {self.in_flight}-in-flight {self.model}"


SIZES = [(128, 128, 60_000), (2048, 1, 8000), (100_000, 1, 3000), (100_000, 8, 4000), (2_000_000, 2, 200)]
LOADS = [Load(protocol, *size) for protocol in ("grpc", "binary", "json", "client") for size in SIZES]
LOADS += [Load("json", 0, 16, 20_000, "echo", 64), Load("json", 0, 2, 60, "echo", 150_000)]
LOADS += [Load(protocol, 4_000_000, 2, 100, "echo") for protocol in ("grpc", "binary")]


def create_request(load: Load) -> tuple[str, list[str], bytes]:
    """Return the path, headers and body of one request."""
    path = f"/v2/models/{load.model}/infer"
    if load.float_count:
        data = [struct.unpack("f", struct.pack("f", random.gauss()))[0] for _ in range(load.float_count)]
        floats = {"name": "input", "datatype": "FP32", "shape": [load.float_count], "data": data}
        return path, [], json.dumps({"inputs": [floats]}).encode()
    element = os.urandom(load.element_bytes // 2).hex()
    contents = struct.pack("<I", len(element)) + element.encode()
    if load.protocol == "grpc":
        descriptor = encode_field(1, b"input") + encode_field(2, b"BYTES") + encode_field(3, b"\x01")
        message = encode_field(1, load.model.encode()) + encode_field(5, descriptor) + encode_field(7, contents)
        headers = ["content-type: application/grpc", "te: trailers", "grpc-timeout: 10S"]
        return "/inference.GRPCInferenceService/ModelInfer", headers, struct.pack(">BI", 0, len(message)) + message
    tensor = {"name": "input", "datatype": "BYTES", "shape": [1]}
    if load.protocol == "json":
        return path, [], json.dumps({"inputs": [tensor | {"data": [element]}]}).encode()
    tensor_with_size = tensor | {"parameters": {"binary_data_size": len(contents)}}
    head = json.dumps({"inputs": [tensor_with_size], "parameters": {"binary_data_output": True}}).encode()
    return path, [f"inference-header-content-length: {len(head)}"], head + contents


def read_cpu_seconds(pid: int) -> tuple[float, float]:
    """Return the CPU time of a JVM's threads without its compilers, and that of its compilers."""
    seconds = [0.0, 0.0]
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            is_compiler = "Compiler" in (thread / "comm").read_text()
            seconds[is_compiler] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    return seconds[0], seconds[1]


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class Servers:
    """A stub gateway of one installation, with a proxy and a Java client that call it."""

    def __init__(self, stack: ExitStack, home: Path, *, tls: bool) -> None:
        self.stack, self.home, self.tls = stack, home, tls
        self.name = f"{home.name[:8]} {'tls' if tls else 'plain'}"
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.java = f"{os.environ['JAVA_HOME']}/bin/java"
        self.class_path = ["-cp", f"{home}/lib/*:{self.directory}"]
        sources = [DIRECTORY / "StubGateway.java", DIRECTORY / "ClientLoad.java"]
        subprocess.run([f"{self.java}c", *self.class_path, "-d", self.directory, *sources], check=True)
        if tls:
            options = ["--role=gateway", "--hosts=127.0.0.1", f"--output={self.directory}/tls"]
            command = [f"{home}/bin/modelpool", "certificates", f"--authority-dir={self.directory}/ca", *options]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.ports = {role: (find_free_port(), find_free_port()) for role in ("gateway", "proxy")}

    def create_command(self, role: str) -> list[str]:
        java = [self.java, f"@{self.home}/conf/common.options", *self.class_path]
        gateway_address, authority_file = f"127.0.0.1:{self.ports['gateway'][1]}", f"{self.directory}/tls/ca.crt"
        if role == "client":
            return [*java, "-XX:+UseSerialGC", "-Xmx1g", "ClientLoad", gateway_address, *[authority_file] * self.tls]
        http_port, grpc_port = map(str, self.ports[role])
        if role == "gateway":
            arguments = [http_port, grpc_port, *[f"{self.directory}/tls"] * self.tls]
            return [*java, f"@{self.home}/conf/gateway.options", "StubGateway", *arguments]
        command = [f"{self.home}/bin/modelpool", "proxy", f"--gateway-addresses={gateway_address}", "--discovery=false"]
        command += [f"--http-port={http_port}", f"--grpc-port={grpc_port}", "--warm-up-limit=0s"]
        return command + [f"--ca-file={authority_file}"] * self.tls

    def get_process(self, role: str) -> subprocess.Popen[str]:
        """Return the process of the role gateway, proxy or client, and start it at its first use."""
        if role not in self.processes:
            if role != "gateway":
                self.get_process("gateway")
            pipe = subprocess.PIPE
            process = subprocess.Popen(self.create_command(role), stdin=pipe, stdout=pipe, text=True)
            self.processes[role] = self.stack.enter_context(process)
            self.stack.callback(process.kill)
            while role in self.ports and process.poll() is None:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", self.ports[role][1])) == 0:
                        break
                time.sleep(0.1)
        return self.processes[role]

    def pin_processes(self) -> None:
        """Give the gateway one CPU, and the proxy or the client another."""
        for role, process in self.processes.items():
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                with suppress(OSError):
                    is_compiler = "Compiler" in (thread / "comm").read_text()
                    os.sched_setaffinity(int(thread.name), CPUS if is_compiler else [CPUS[1 + (role != "gateway")]])

    def run_h2load(self, role: str, load: Load, request_count: int) -> float:
        """Return the mean bytes of a reply's body. Every reply must have status 200."""
        path, headers, _ = create_request(load)
        scheme = "https" if self.tls and role == "gateway" else "http"
        url = f"{scheme}://127.0.0.1:{self.ports[role][load.protocol == 'grpc']}{path}"
        in_flight = min(load.in_flight, request_count)
        connection_count = min(in_flight, 4) if load.protocol == "grpc" else min(in_flight, 32)
        command = ["taskset", "-c", str(CPUS[0]), "h2load", url, f"--data={self.directory}/body"]
        command += [f"--requests={request_count}", f"--clients={connection_count}", *(f"-H{each}" for each in headers)]
        command += [f"--max-concurrent-streams={in_flight // connection_count}" if load.protocol == "grpc" else "--h1"]
        command += ["--tls13-ciphers=TLS_AES_128_GCM_SHA256"]
        output = subprocess.run(command, check=True, capture_output=True, text=True, timeout=120).stdout
        if f"status codes: {request_count} 2xx" not in output:
            raise RuntimeError(f"not every request of '{load}' has status 200:\n{output}")
        return int(re.findall(r"\((\d+)\) data", output)[0]) / request_count

    def measure_load(self, role: str, load: Load) -> tuple[float, float, float]:
        """Return the CPU microseconds per request of the role's process, the rate, and the compilers' share of a CPU."""
        process = self.get_process(role)
        self.pin_processes()
        if role != "client":
            (self.directory / "body").write_bytes(create_request(load)[2])
            expected_bytes = self.run_h2load(role, load, 1)
        start_time, start_seconds = time.monotonic(), read_cpu_seconds(process.pid)
        if role == "client":
            assert process.stdin and process.stdout
            print(load.request_count, load.in_flight, load.element_bytes, file=process.stdin, flush=True)
            is_correct = process.stdout.readline() == "0\n"
        else:
            mean_bytes = self.run_h2load(role, load, load.request_count)
            is_correct = expected_bytes > 0 and abs(mean_bytes - expected_bytes) < MAX_RESULT_DIFFERENCE_BYTES
        if not is_correct:
            raise RuntimeError(f"not every reply of '{load}' through the {role} is a correct result")
        duration, seconds = time.monotonic() - start_time, read_cpu_seconds(process.pid)
        cpu_microseconds = 1e6 * (seconds[0] - start_seconds[0]) / load.request_count
        return cpu_microseconds, load.request_count / duration, (seconds[1] - start_seconds[1]) / duration


def compare_servers(all_servers: list[Servers], pattern: str, repeat_count: int) -> None:
    """Warm up each case that matches pattern, and then run it on the servers alternately."""
    for role in ("gateway", "proxy", "client"):
        for load in LOADS:
            if (role == "client") != (load.protocol == "client") or (role == "proxy" and load.float_count):
                continue
            selected = [servers for servers in all_servers if re.search(pattern, f"{role} {load} {servers.name}")]
            for servers in selected:
                for _ in range(MAX_WARM_UP_ROUNDS):
                    if servers.measure_load(role, load)[2] < 0.1:
                        break
            rounds = [[servers.measure_load(role, load) for servers in selected] for _ in range(repeat_count)]
            for servers, runs in zip(selected, zip(*rounds, strict=True), strict=True):
                cpu_times = " ".join(f"{run[0]:8.1f}" for run in runs)
                rate = max(run[1] for run in runs)
                print(f"{role:8}{load!s:44}{servers.name:15}{cpu_times} us CPU, up to {rate:.0f}/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installations", nargs="+", type=Path, help="directories that bin/build has printed")
    parser.add_argument("--cases", default="", help="a regular expression, such as 'proxy grpc .* tls'")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case")
    arguments = parser.parse_args()
    if len(CPUS) < 3:
        parser.error(f"3 CPUs are needed, but there are {len(CPUS)}")
    with ExitStack() as stack:
        homes = [home.resolve() for home in arguments.installations]
        all_servers = [Servers(stack, home, tls=tls) for tls in (False, True) for home in homes]
        compare_servers(all_servers, arguments.cases, arguments.repeats)


if __name__ == "__main__":
    main()
