#!/usr/bin/env python3
"""Runs a `modelpool bench` command, and withholds CPU time from its first gateway, or from other nodes."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path


def find_pids(output_directory: Path, role: str) -> list[int]:
    """Return the process ids of the cluster's nodes with this role, or none until all of them have started."""
    for manifest in output_directory.glob("*/cluster.json"):
        with suppress(FileNotFoundError, json.JSONDecodeError):
            pids = [
                int(node.get("pid") or 0) for node in json.loads(manifest.read_text())["nodes"] if node["role"] == role
            ]
            return pids if all(pids) else []
    return []


def starve_node(pid: int, seed: int, arguments: argparse.Namespace, is_running: Callable[[], bool]) -> None:
    """Stop and continue one process in a duty cycle."""
    generator = random.Random(seed)

    def sleep_millis(mean: float) -> None:
        time.sleep((generator.expovariate(1 / mean) if arguments.random else mean) / 1000)

    with suppress(ProcessLookupError):
        process = os.pidfd_open(pid)
        time.sleep(arguments.after)
        while is_running():
            sleep_millis(arguments.run_ms)
            try:
                signal.pidfd_send_signal(process, signal.SIGSTOP)
                sleep_millis(arguments.stop_ms)
            finally:
                signal.pidfd_send_signal(process, signal.SIGCONT)


def main() -> None:
    """Starve the nodes until the command ends."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=["gateway", "worker"], default="gateway")
    parser.add_argument("--count", type=int, default=1, help="number of nodes to stop")
    parser.add_argument("--after", type=float, default=30, help="seconds from the nodes' start to the first cycle")
    parser.add_argument("--stop-ms", type=float, default=80, help="stopped time in each cycle")
    parser.add_argument("--run-ms", type=float, default=20, help="running time in each cycle")
    parser.add_argument("--random", action="store_true", help="draw both times from exponential distributions")
    parser.add_argument("--output", type=Path, required=True, help="new directory for the results")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    if arguments.output.exists():
        parser.error(f"--output {arguments.output} exists already")
    with subprocess.Popen([*arguments.command, "--output", arguments.output]) as bench:
        pids: list[int] = []
        while bench.poll() is None and not (pids := find_pids(arguments.output, arguments.role)):
            time.sleep(0.2)
        with ThreadPoolExecutor(arguments.count) as executor:
            futures = [
                executor.submit(starve_node, pid, seed, arguments, lambda: bench.poll() is None)
                for seed, pid in enumerate(pids[: arguments.count])
            ]
            for future in futures:
                future.result()
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
