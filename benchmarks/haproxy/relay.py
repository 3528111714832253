#!/usr/bin/env python3
"""Measures how many 200 KB requests one gateway or HAProxy relays, with TLS from the clients and mutual TLS behind it.

The load is h2load's closed loop (Debian: nghttp2-client), which counts results but does not verify them. Behind the
gateway are workers whose model only hashes; behind HAProxy is another that reads the body and answers. If those or h2load
saturate first, the busy cores fall short of --gateway-cpus, and the rate per busy core is the figure to compare.
A gateway is measured once its compilers are nearly idle. Until then they may use every CPU, which shortens the wait.
"""

import argparse
import json
import os
import re
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from harness import (
    H2LOAD_TIMEOUT_SECONDS,
    Cpus,
    Server,
    Session,
    create_parser,
    divide_cpus,
    find_free_ports,
    pin_command,
    run_command,
    start_modelpool,
)
from partition import Proxies

MODEL = "relay"
LOAD_CPU_COUNT = 3
WORKER_COUNT, WORKER_SLOTS = 8, 16
REQUESTS_IN_FLIGHT = 96
WARM_UP_ROUND_SECONDS, MAX_WARM_UP_ROUNDS = 3, 40
MAX_COMPILER_SHARE = 0.03


@dataclass(frozen=True)
class Request:
    """One form of the request. Over HTTP/2, each connection carries four at a time."""

    body: bytes
    headers: list[str]
    uses_http2: bool
    path: str = f"/v2/models/{MODEL}/infer"


def encode_field(number: int, value: bytes) -> bytes:
    """Returns a length-delimited Protocol Buffers field."""
    encoded, length = bytearray([number << 3 | 2]), len(value)
    while length > 127:
        encoded.append(length & 127 | 128)
        length >>= 7
    return bytes([*encoded, length]) + value


def create_requests(payload_bytes: int) -> dict[str, Request]:
    payload = b"x" * payload_bytes
    element = struct.pack("<I", payload_bytes) + payload
    tensor = {"name": "input", "datatype": "BYTES", "shape": [1]}
    head = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": len(element)}}]}).encode()
    description = encode_field(1, b"input") + encode_field(2, b"BYTES") + encode_field(3, b"\x01")
    message = encode_field(1, MODEL.encode()) + encode_field(5, description) + encode_field(7, element)
    grpc_headers = ["content-type: application/grpc", "te: trailers"]
    grpc_path = "/inference.GRPCInferenceService/ModelInfer"
    return {
        "grpc": Request(struct.pack(">BI", 0, len(message)) + message, grpc_headers, True, grpc_path),
        "rest-binary": Request(head + element, [f"inference-header-content-length: {len(head)}"], False),
        "rest-json": Request(json.dumps({"inputs": [tensor | {"data": [payload.decode()]}]}).encode(), [], False),
    }


def start_haproxy(session: Session, cpus: Cpus, options: argparse.Namespace) -> Server:
    proxies = Proxies(session, options.haproxy_buffer)
    port, backend_port = find_free_ports(2)
    backend = f"""frontend worker
  bind 127.0.0.1:{backend_port} {proxies.mutual_tls}
  option http-buffer-request
  http-request return status 200 content-type application/json string {"0" * 200}
"""
    front = proxies.format_frontend(port) + "  default_backend workers\nbackend workers\n"
    front += f"  server worker 127.0.0.1:{backend_port} {proxies.mutual_tls}\n"
    groups = [proxies.start_proxy(cpus.front, port, front)]
    groups.append(proxies.start_proxy(cpus.back, backend_port, backend, options.payload_bytes + (64 << 10)))
    return proxies.wait_for_server([port], groups)


def pin_compilers(pid: int, cpus: list[int]) -> dict[int, float]:
    """Moves a JVM's compiler threads to cpus, and returns the CPU seconds of each by thread id."""
    cpu_seconds = {}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            if "CompilerThre" in (thread / "comm").read_text():
                os.sched_setaffinity(int(thread.name), cpus)
                cpu_seconds[int(thread.name)] = int((thread / "schedstat").read_text().split()[0]) / 1e9
    return cpu_seconds


def warm_up_server(pid: int, cpus: Cpus, run_round: Callable[[], object]) -> None:
    for _ in range(MAX_WARM_UP_ROUNDS):
        before = pin_compilers(pid, cpus.load + cpus.front + cpus.back)
        run_round()
        after = pin_compilers(pid, cpus.front)
        compiler_seconds = sum(seconds - before.get(thread_id, 0) for thread_id, seconds in after.items())
        if compiler_seconds < MAX_COMPILER_SHARE * WARM_UP_ROUND_SECONDS:
            return


def measure_relay(session: Session, server: Server, cpus: Cpus, request: Request) -> str:
    body_file = session.directory / "body"
    body_file.write_bytes(request.body)
    url = f"https://{(server.grpc if request.uses_http2 else server.http)[0]}{request.path}"
    command = ["h2load", url, "--data", str(body_file), *([] if request.uses_http2 else ["--h1"])]
    command += ["--tls13-ciphers", "TLS_AES_128_GCM_SHA256"]
    command += [f"--header={header}" for header in [*request.headers, f"authorization: {server.read_authorization()}"]]

    def run_h2load(*arguments: str) -> tuple[int, int]:
        """Returns the number of replies with status 200, and the bytes of all replies' bodies."""
        output = run_command(pin_command(cpus.load, [*command, *arguments]), H2LOAD_TIMEOUT_SECONDS)
        counts = re.search(r"status codes: (\d+) 2xx.*\((\d+)\) data", output, re.DOTALL)
        assert counts, output
        return int(counts[1]), int(counts[2])

    # A gRPC failure has status 200 too, but no body.
    session.wait_until(f"a result from {url}", lambda: all(run_h2load("--requests=1")))
    result_bytes = run_h2load("--requests=1")[1]
    stream_count = 4 if request.uses_http2 else 1
    load = [f"--clients={REQUESTS_IN_FLIGHT // stream_count}", f"-m{stream_count}", f"--threads={len(cpus.load)}"]
    warm_up_server(server.process_groups[0], cpus, lambda: run_h2load(*load, f"--duration={WARM_UP_ROUND_SECONDS}"))
    start, start_cpu_seconds = time.monotonic(), server.read_cpu_seconds()
    success_count, body_bytes = run_h2load(*load, "--duration=6")
    seconds, cpu_seconds = time.monotonic() - start, server.read_cpu_seconds() - start_cpu_seconds
    result_count = min(success_count, body_bytes // result_bytes)
    return (
        f"rps={result_count / seconds:.0f} cores={cpu_seconds / seconds:.2f} per_core={result_count / cpu_seconds:.0f}"
    )


def main() -> None:
    parser = create_parser(__doc__, 1)
    parser.add_argument("--payload-bytes", type=int, default=200_000)
    parser.add_argument("--priority", choices=("critical", "standard", "bulk"), default="bulk")
    parser.add_argument("--forms", default="grpc,rest-binary,rest-json", help="HAProxy treats the last two alike")
    options = parser.parse_args()
    cpus = divide_cpus(LOAD_CPU_COUNT, options.gateway_cpus)
    model = {"name": MODEL, "priority": options.priority, "compute_ms": 0, "load_ms": 0, "deadline_ms": 5000}
    model |= {"quota_rps": 1e6, "reserve_slots": WORKER_COUNT * WORKER_SLOTS, "min_replicas": WORKER_COUNT}
    scenario = {"pool": {"workers": WORKER_COUNT, "worker_slots": WORKER_SLOTS}, "models": [model]}
    requests = create_requests(options.payload_bytes)
    with Session() as session:
        if options.system == "haproxy":
            server = start_haproxy(session, cpus, options)
        else:
            server = start_modelpool(session, scenario, cpus, options.installation)
        figures = [
            f"| {form} {measure_relay(session, server, cpus, requests[form])}" for form in options.forms.split(",")
        ]
    print(f"{options.system} cpus={options.gateway_cpus}", *figures)


if __name__ == "__main__":
    main()
