#!/usr/bin/env python3
"""Runs a `modelpool bench` command, and withholds CPU time from its first gateway."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path


def find_gateway_pid(output_directory: Path) -> int | None:
    """Return the process id of the first gateway of the cluster in output_directory."""
    for manifest in output_directory.glob("*/cluster.json"):
        with suppress(FileNotFoundError, json.JSONDecodeError):
            nodes = json.loads(manifest.read_text())["nodes"]
            return next((int(node["pid"]) for node in nodes if node["role"] == "gateway" and node.get("pid")), None)
    return None


def main() -> None:
    """Stop and continue the gateway in a duty cycle until the command ends."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--after", type=float, default=30, help="seconds from the gateway's start to the first stop")
    parser.add_argument("--stop-ms", type=float, default=80, help="stopped time in each cycle")
    parser.add_argument("--run-ms", type=float, default=20, help="running time in each cycle")
    parser.add_argument("--output", type=Path, required=True, help="new directory for the results")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    if arguments.output.exists():
        parser.error(f"--output {arguments.output} exists already")
    with subprocess.Popen([*arguments.command, "--output", arguments.output]) as bench:
        while bench.poll() is None and (gateway_pid := find_gateway_pid(arguments.output)) is None:
            time.sleep(0.2)
        if bench.poll() is None and gateway_pid is not None:
            gateway = os.pidfd_open(gateway_pid)
            time.sleep(arguments.after)
            with suppress(ProcessLookupError):
                while bench.poll() is None:
                    try:
                        signal.pidfd_send_signal(gateway, signal.SIGSTOP)
                        time.sleep(arguments.stop_ms / 1000)
                    finally:
                        signal.pidfd_send_signal(gateway, signal.SIGCONT)
                    time.sleep(arguments.run_ms / 1000)
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
