#!/usr/bin/env python3
"""Runs a scenario in the dense tier, and prints its key figures and a compact timeline.

Usage: benchmarks/dense/run.py SCENARIO [BENCH_OPTION ...]
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

MODELPOOL = Path(__file__).resolve().parents[2] / "bin" / "modelpool"


def format_series(values: list[float | str], divisor: float = 1) -> str:
    """A report writes an infinite percentile as a string."""
    return " ".join("inf" if isinstance(value, str) else str(round(value / divisor)) for value in values)


def format_nonzero(values: list[float]) -> str:
    return " ".join(f"{second}:{round(value)}" for second, value in enumerate(values) if round(value))


def print_timeline(report: dict[str, Any]) -> None:
    first, second = (group["series"] for group in report["groups"][:2])
    contention = report["cpu"]["contention"]
    print("p99 ms:", format_series(first["p99_ms"]))
    print("missed:", format_nonzero([sum(pair) for pair in zip(first["refused"], first["failed"], strict=True)]))
    print("second model's goodput / 100:", format_series(second["goodput"], 100))
    print("busy cores:", format_series(contention["machine_cores"]))
    print("stolen cores:", format_nonzero(contention.get("stolen_cores", [])))


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        command = [str(MODELPOOL), "bench", *sys.argv[1:], "--compute", "wait", "--size-scale", "1/256"]
        run = subprocess.run([*command, "--output", directory], stdout=subprocess.PIPE, text=True, check=False)
        report_file = Path(directory) / "report.json"
        if not report_file.exists():
            sys.exit(f"{run.stdout}\nmodelpool bench exited with status {run.returncode} and wrote no report")
        print_timeline(json.loads(report_file.read_text()))
        lines = run.stdout.splitlines()
        print(*(line for line in lines if line.startswith(("change ", "start-up ")) or "VIOLATED" in line), sep="\n")
        print(lines[-1])


if __name__ == "__main__":
    main()
