#!/usr/bin/env python3
"""Runs month-end-standby at scale 0.1 over REST against modelpool and, at the same time, against four HAProxy
processes in front of a static partition of 40 workers. Needs haproxy 2.6 or later.

Usage: benchmarks/haproxy/run.py OUTPUT_DIRECTORY [SEED]
"""

import contextlib
import re
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
PROXY_COUNT = 4
WARM_UP_SECONDS = 30
# The slots of each worker. As in the pool, 16 workers have one receipt slot each.
PARTITION = [{"receipt": 1, "invoice": 1}] * 16 + [{"small": 1, "invoice": 1}] * 6 + [{"invoice": 2}] * 18
# Per group: the timeout of one try, the timeout in the proxy's queue, and that queue's length.
LIMITS = {"receipt": ("80ms", "100ms", 16), "invoice": ("800ms", "500ms", 8), "small": ("300ms", "500ms", 32)}
# The scenario's faults, by second. The scenario's partitioned worker is paused here, which a proxy sees alike.
SIGNALS = {
    18: [(0, signal.SIGKILL), (5, signal.SIGKILL), (10, signal.SIGSTOP), (15, signal.SIGSTOP)],
    63: [(10, signal.SIGCONT), (15, signal.SIGCONT)],
}


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in listeners]


def format_configuration(port: int, worker_ports: list[int]) -> str:
    text = f"""global
  nbthread 1
  maxconn 4000
defaults
  mode http
  balance leastconn
  option http-buffer-request
  option httpchk GET /health
  option redispatch 1
  http-reuse always
  retries 3
  retry-on conn-failure empty-response response-timeout 503
  timeout connect 50ms
  timeout check 100ms
  timeout client 60s
frontend inference
  bind 127.0.0.1:{port}
  monitor-uri /v2/health/ready
"""
    text += "".join(f"  use_backend {group} if {{ path_beg /v2/models/{group} }}\n" for group in LIMITS)
    for group, (try_timeout, queue_timeout, queue_length) in LIMITS.items():
        text += f"""backend {group}
  timeout server {try_timeout}
  timeout queue {queue_timeout}
  http-request return status 429 hdr modelpool-outcome overload hdr modelpool-reason NO_CAPACITY \
hdr retry-after 1 if {{ queue ge {queue_length} }}
"""
        for index, slots in enumerate(PARTITION):
            if group in slots:
                text += (
                    f"  server worker-{index} 127.0.0.1:{worker_ports[index]} maxconn {slots[group]}"
                    " check inter 100ms fall 2 rise 2\n"
                )
    return text


def run_bench(output: Path, seed: str, options: list[str], on_line: Callable[[str], None]) -> None:
    command = [str(DIRECTORY.parents[1] / "bin/modelpool"), "bench", "month-end-standby", "--scale", "0.1"]
    command += ["--compute", "wait", "--protocol", "rest", "--seed", seed, "--warm-up", str(WARM_UP_SECONDS)]
    command += ["--size-scale", "1/256", "--output", str(output), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdout is not None
        line = ""
        for line in process.stdout:
            on_line(line)
    print(f"{output.name}: {line}", end="", flush=True)


def run_static_partition(output: Path, seed: str, load_started: threading.Event) -> None:
    ports = find_free_ports(PROXY_COUNT + len(PARTITION))
    proxy_ports, worker_ports = ports[:PROXY_COUNT], ports[PROXY_COUNT:]
    with contextlib.ExitStack() as stack:

        def start_process(command: list[str]) -> "subprocess.Popen[bytes]":
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(process.kill)
            return process

        def inject_faults(line: str) -> None:
            second = re.match(r" *(\d+)s ", line)
            for index, signal_number in pending_signals.pop(int(second[1]), []) if second else []:
                workers[index].send_signal(signal_number)

        log = stack.enter_context((output / "haproxy.log").open("wb"))
        pending_signals = dict(SIGNALS)
        workers = [
            start_process(
                [sys.executable, str(DIRECTORY / "static_worker.py"), str(port)]
                + [f"{group}={count}" for group, count in slots.items()]
            )
            for port, slots in zip(worker_ports, PARTITION, strict=True)
        ]
        for port in proxy_ports:
            configuration = output / f"haproxy-{port}.cfg"
            configuration.write_text(format_configuration(port, worker_ports))
            start_process(["haproxy", "-db", "-f", str(configuration)])
        load_started.wait()
        endpoints = ",".join(f"127.0.0.1:{port}" for port in proxy_ports)
        run_bench(output / "haproxy", seed, ["--endpoints", endpoints], inject_faults)


def compare_systems(output: Path, seed: str) -> None:
    output.mkdir(parents=True, exist_ok=True)
    load_started = threading.Event()
    static_run = threading.Thread(target=run_static_partition, args=(output, seed, load_started))
    static_run.start()
    try:
        run_bench(output / "modelpool", seed, [], lambda line: load_started.set() if "warm-up" in line else None)
    finally:
        load_started.set()
        static_run.join()


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    compare_systems(Path(sys.argv[1]), sys.argv[2] if len(sys.argv) == 3 else "1")
