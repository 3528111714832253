"""Request bodies, and h2load runs with the CPU time that they cost a server."""

import json
import os
import random
import re
import struct
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

PROTOCOLS = ("grpc", "rest-binary", "rest-json")
# JSON over HTTP/2, on the gRPC port.
REST_HTTP2 = "rest-http2"
# A result of the synthetic model, without the model name. The times in it vary by a few bytes.
GRPC_RESULT_BYTES = 371
TLS_SETUP_SECONDS = 1.5
MAX_STAGGER_SECONDS = 0.01


@dataclass(frozen=True)
class Server:
    """A process under test, with its loopback ports."""

    pid: int
    http_port: int
    grpc_port: int
    scheme: str = "http"


@dataclass(frozen=True)
class Load:
    """What h2load sends. A rate of 0 is a closed loop.

    One h2load process paces its connections in step, so each 10 ms of load arrives as one burst unless TLS handshakes
    stagger them. With staggered, every connection has a process, and so a phase, of its own.
    """

    protocol: str
    model: str
    element_bytes: int = 2048
    in_flight: int = 128
    rate: int = 0
    grpc_connections: int = 8
    staggered: bool = False


@dataclass(frozen=True)
class Measurement:
    """The outcome of one run."""

    requests_per_second: float
    cpu_microseconds: float
    result_ratio: float
    p50_milliseconds: float
    p99_milliseconds: float

    def __str__(self) -> str:
        return (
            f"{self.requests_per_second:8.0f}/s {self.cpu_microseconds:8.1f} us CPU  results {self.result_ratio:6.1%}"
            f"  p50 {self.p50_milliseconds:6.2f} ms  p99 {self.p99_milliseconds:6.2f} ms"
        )


def encode_field(number: int, value: bytes) -> bytes:
    """Encode a length-delimited protobuf field."""
    header = bytearray([number << 3 | 2])
    length = len(value)
    while length > 127:
        header.append(length & 127 | 128)
        length >>= 7
    return bytes([*header, length]) + value


def create_request(server: Server, load: Load) -> tuple[str, list[str], bytes]:
    """Return the URL, headers and body of one request."""
    element = os.urandom(load.element_bytes // 2).hex()
    contents = struct.pack("<I", len(element)) + element.encode()
    if load.protocol == "grpc":
        descriptor = encode_field(1, b"input") + encode_field(2, b"BYTES") + encode_field(3, b"\x01")
        message = encode_field(1, load.model.encode()) + encode_field(5, descriptor) + encode_field(7, contents)
        url = f"{server.scheme}://127.0.0.1:{server.grpc_port}/inference.GRPCInferenceService/ModelInfer"
        return url, ["content-type: application/grpc", "te: trailers"], struct.pack(">BI", 0, len(message)) + message
    port = server.grpc_port if load.protocol == REST_HTTP2 else server.http_port
    url = f"{server.scheme}://127.0.0.1:{port}/v2/models/{load.model}/infer"
    tensor = {"name": "input", "datatype": "BYTES", "shape": [1]}
    if load.protocol != "rest-binary":
        return url, [], json.dumps({"inputs": [tensor | {"data": [element]}]}).encode()
    head = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": len(contents)}}]}).encode()
    return url, [f"inference-header-content-length: {len(head)}"], head + contents


def read_cpu_seconds(pid: int) -> float:
    """Return the CPU time of all threads of a process."""
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def read_compiler_seconds(pid: int) -> float:
    """Return the CPU time of a JVM's first C2 compiler thread, which never exits; 0 for another program."""
    for thread in sorted(Path(f"/proc/{pid}/task").iterdir(), key=lambda path: int(path.name)):
        with suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "comm").read_text().startswith("C2"):
                return int((thread / "schedstat").read_text().split()[0]) / 1e9
    return 0


def run_load(server: Server, load: Load, seconds: float, cpus: str) -> Measurement:
    """Run h2load on cpus for the given time."""
    url, headers, body = create_request(server, load)
    http2 = load.protocol in ("grpc", REST_HTTP2)
    connections = min(load.grpc_connections, load.in_flight) if http2 else load.in_flight
    process_count = connections if load.staggered else 1
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        body_file = Path(directory, "body")
        body_file.write_bytes(body)
        log_files = [Path(directory, f"log-{index}") for index in range(process_count)]
        command = ["taskset", "-c", cpus, "h2load", url, f"--data={body_file}"]
        command += [
            f"--duration={seconds * 1000:.0f}ms",
            f"--clients={connections // process_count}",
            f"--threads={min(connections // process_count, 3)}",
        ]
        command += [f"--max-concurrent-streams={load.in_flight // connections}"] if http2 else ["--h1"]
        command += [f"--header={header}" for header in headers]
        command += [f"--rps={load.rate / connections}"] if load.rate else []
        # Connections are established before the measured interval.
        setup_seconds = TLS_SETUP_SECONDS if server.scheme == "https" or load.staggered else 0
        command += [f"--warm-up-time={setup_seconds * 1000:.0f}ms"]
        processes = []
        for log_file in log_files:
            arguments = [*command, f"--log-file={log_file}"]
            process = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            time.sleep(random.uniform(0, MAX_STAGGER_SECONDS) if load.staggered else 0)
        time.sleep(setup_seconds)
        cpu_seconds = read_cpu_seconds(server.pid)
        # h2load never ends if a connection is established after its duration.
        output = "".join(process.communicate(timeout=seconds + 20)[0] for process in processes)
        cpu_seconds = read_cpu_seconds(server.pid) - cpu_seconds
        if any(process.returncode != 0 for process in processes):
            raise RuntimeError(f"h2load failed:\n{output}")
        rows = [line.split("\t") for log_file in log_files for line in log_file.read_text().splitlines()]
    data_bytes = sum(map(int, re.findall(r"\((\d+)\) data", output)))
    if not rows:
        raise RuntimeError(f"h2load completed no request:\n{output}")
    if load.protocol == "grpc":
        # Only a result has a message, whose size is fixed. h2load also counts the bytes of the set-up time.
        result_count = data_bytes / (GRPC_RESULT_BYTES + len(load.model)) * seconds / (seconds + setup_seconds)
    else:
        result_count = sum(row[1] == "200" for row in rows)
    latencies = sorted(int(row[2]) / 1000 for row in rows)
    return Measurement(
        len(rows) / seconds,
        cpu_seconds * 1e6 / len(rows),
        result_count / len(rows),
        latencies[len(rows) // 2],
        latencies[len(rows) * 99 // 100],
    )
