#!/usr/bin/env python3
"""Runs a scenario in the dense tier, and prints a compact timeline and then its key figures, in about 2,000 characters.

Usage: benchmarks/dense/run.py SCENARIO [BENCH_OPTION ...]

Takes every option of `modelpool bench`, such as --scale 0.25, --tls, --protocol proxy, or --installation DIR for the
nodes of another release. Exits with 0 whenever the run has produced a report; the last line has its verdict.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

MODELPOOL = Path(__file__).resolve().parents[2] / "bin" / "modelpool"
MAX_SERIES_LENGTH = 100
SUMMARY_PREFIXES = ("start-up ", "prefetch ", "proxies ", "cpu ", "ERROR ")


def format_series(values: list[float | str], divisor: float = 1) -> str:
    """Gives the maximum of each few seconds of a long run. A report writes an infinite percentile as a string."""
    step = -(-len(values) // MAX_SERIES_LENGTH)
    maxima = (max(map(float, values[start : start + step])) for start in range(0, len(values), step))
    return " ".join(f"{value / divisor:.0f}" for value in maxima)


def format_nonzero(values: list[float]) -> str:
    entries = [f"{second}:{round(value)}" for second, value in enumerate(values) if round(value)]
    return " ".join(entries[:20]) + (" ..." if len(entries) > 20 else "")


def print_timeline(report: dict[str, Any]) -> None:
    contention = report["cpu"]["contention"]
    print("busy cores:", format_series(contention["machine_cores"]))
    print("stolen cores:", format_nonzero(contention["stolen_cores"]))
    for group in report["groups"][:3]:
        name, series = group["name"], group["series"]
        if group["priority"] == "bulk":
            print(f"{name} goodput / 100:", format_series(series["goodput"], 100))
            continue
        if group["priority"] == "critical":
            print(f"{name} p99 ms:", format_series(series["p99_ms"]))
        missed_counts = [sum(pair) for pair in zip(series["refused"], series["failed"], strict=True)]
        print(f"{name} missed:", format_nonzero(missed_counts))


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        command = [str(MODELPOOL), "bench", *sys.argv[1:]]
        given_options = {argument.partition("=")[0] for argument in command}
        defaults = {"--compute": "wait", "--size-scale": "1/256", "--output": directory}
        command += [f"{option}={value}" for option, value in defaults.items() if option not in given_options]
        run = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        lines = run.stdout.splitlines()
        page = next((line.removeprefix("Report: ") for line in lines if line.startswith("Report: ")), None)
        if page is None:
            sys.exit(f"{run.stdout}\nmodelpool bench exited with status {run.returncode} and wrote no report")
        print_timeline(json.loads(Path(page).with_name("report.json").read_text()))
        print(*(line[:200] for line in lines if line.startswith(SUMMARY_PREFIXES) or "VIOLATED" in line), sep="\n")
        print(lines[-1])


if __name__ == "__main__":
    main()
