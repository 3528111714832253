#!/usr/bin/env python3
"""Runs a scenario with TLS against modelpool, or against HAProxy 2.6 or later in front of a static partition.

Prints the critical model's wait above its compute time, and the time of each model's refusals.

  run.py haproxy month-end-production --scale 0.1       the wait under the production load
  run.py modelpool benchmarks/haproxy/refusal.json --gateway-cpus 2       4 MB requests at three times their quota
"""

import argparse
import json
import os
import re
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from harness import REPOSITORY, Scenario, Session, create_parser, divide_cpus, find_modelpool, pin_command
from partition import Proxies, start_partition

GENERATOR_CPU_COUNT = 2
# Leaves receipts and invoices the 32 MiB from which a replica hashes as fast as a static worker does.
SIZE_SCALE = "1/16"


def read_scenario(name: str) -> Scenario:
    built_in = REPOSITORY / f"bench/src/main/resources/scenarios/{name}.json"
    scenario: Scenario = json.loads((built_in if built_in.exists() else Path(name)).read_text())
    return scenario


def plan_signals(scenario: Scenario, workers: list[int]) -> dict[int, list[tuple[int, int]]]:
    """Returns the scenario's worker faults by second. A partition becomes a pause, which a proxy sees alike."""
    signals: dict[int, list[tuple[int, int]]] = {}
    unharmed = list(workers)
    for event in scenario.get("events", []):
        if event.get("role") != "worker" or event["action"] not in ("kill", "pause", "partition"):
            raise SystemExit(f"a static partition has no counterpart of the event {event}")
        for _ in range(event.get("count") or round(event["fraction"] * len(workers))):
            worker, is_kill = unharmed.pop(0), event["action"] == "kill"
            signals.setdefault(event["at_s"], []).append((worker, signal.SIGKILL if is_kill else signal.SIGSTOP))
            if not is_kill and "duration_s" in event:
                signals.setdefault(event["at_s"] + event["duration_s"], []).append((worker, signal.SIGCONT))
    return signals


def run_bench(command: list[str], on_second: Callable[[int], None]) -> None:
    """Prints the command's summary, and calls on_second for each progress line of the measured time."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        for line in process.stdout:
            if second := re.match(r" *(\d+)s ", line):
                on_second(int(second[1]))
            elif not line.startswith("["):
                print(line, end="", flush=True)


def run_haproxy(session: Session, options: argparse.Namespace, scenario: Scenario, command: list[str]) -> None:
    cpus = divide_cpus(GENERATOR_CPU_COUNT, options.gateway_cpus * scenario["pool"]["gateways"])
    proxy_count = options.proxies or scenario["pool"]["gateways"]
    server = start_partition(Proxies(session, options.haproxy_buffer), scenario, options.scale, cpus, proxy_count)
    signals = plan_signals(scenario, server.process_groups[proxy_count:])

    def inject_faults(second: int) -> None:
        for worker, signal_number in signals.pop(second, []):
            os.kill(worker, signal_number)

    command += ["--endpoints", ",".join(server.http), "--ca-file", str(server.authority_file)]
    run_bench(pin_command(cpus.load, [*command, "--key-file", server.key_file]), inject_faults)


def print_figures(system: str, scenario: Scenario, report_file: Path) -> None:
    figures = [system]
    for model, group in zip(scenario["models"], json.loads(report_file.read_text())["groups"], strict=False):
        figures.append(f"| {group['name']} ok={group['success_ratio']:.5f} lag_p99={group['lag_p99_ms']}")
        if model["priority"] == "critical":
            figures += [f"wait_{key}={float(group[f'{key}_ms']) - model['compute_ms']:.1f}" for key in ("p50", "p99")]
        else:
            figures += [f"refusal_{key}={group[f'refusal_{key}_ms']}" for key in ("p50", "p99")]
    print(*figures)


def main() -> None:
    parser = create_parser(__doc__, 1)
    parser.add_argument("scenario", help="a built-in scenario or a file")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--seed", default="1")
    parser.add_argument("--warm-up", default="20", help="seconds")
    parser.add_argument("--protocol", default="rest", help="modelpool only: any protocol of modelpool bench")
    parser.add_argument(
        "--proxies", type=int, help="HAProxy processes that share the gateways' CPUs (default: one each)"
    )
    options = parser.parse_args()
    scenario = read_scenario(options.scenario)
    with Session() as session:
        output = session.directory / "run"
        command = [
            str(find_modelpool()),
            "bench",
            options.scenario,
            "--tls",
            "--compute=wait",
            f"--size-scale={SIZE_SCALE}",
        ]
        command += [f"--scale={options.scale}", f"--seed={options.seed}", f"--warm-up={options.warm_up}"]
        command += [f"--output={output}"]
        if options.system == "haproxy":
            run_haproxy(session, options, scenario, command)
        else:
            command += [f"--protocol={options.protocol}", f"--gateway-cpus={options.gateway_cpus}"]
            command += [f"--installation={options.installation}"] if options.installation else []
            run_bench(command, lambda _: None)
        print_figures(options.system, scenario, output / "report.json")


if __name__ == "__main__":
    main()
