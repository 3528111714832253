#!/usr/bin/env python3
"""Runs a scenario in the dense tier, and prints a compact timeline and then its key figures, in about 2,000 characters.

Usage: benchmarks/dense/run.py SCENARIO [BENCH_OPTION ...]

Takes every option of `modelpool bench`, such as --scale 0.25, --tls, --protocol proxy, or --installation DIR for the
nodes of another release. Exits with 0 whenever the run has produced a report; the last line has its verdict.
"""

import json
import re
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path
from typing import Any

MODELPOOL = Path(__file__).resolve().parents[2] / "bin" / "modelpool"
MAX_SERIES_LENGTH = 100
LOAD_PATTERN = re.compile(r'"time":"([^"]+)".*replica of (\S+) is ready after (\d+) ms: \D+(\d+)\D+(\d+)\D+(\d+)')
LOAD_PHASES = ("ready", "memory", "process", "artifact")
SUMMARY_PREFIXES = ("time ", "start-up ", "prefetch ", "proxies ", "cpu ", "ERROR ")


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


def format_quantiles(values: list[float]) -> str:
    return "/".join(f"{sorted(values)[int(share * (len(values) - 1))]:.0f}" for share in (0.5, 0.9, 1))


def print_loads(log_directory: Path, model: str) -> None:
    """Describes the loads of the model's busiest 10 s. Each phase counts from the assignment of its replica."""
    loads = sorted(
        (datetime.fromisoformat(match[1]).timestamp() * 1000 - int(match[3]), *map(float, match.groups()[2:]))
        for log in log_directory.glob("worker-*.log")
        for match in LOAD_PATTERN.finditer(log.read_text())
        if match[2] == model
    )
    windows = ([load for load in loads if 0 <= load[0] - first[0] < 10_000] for first in loads)
    burst = max(windows, key=len, default=[])
    if burst:
        phases = (
            f"{name} {format_quantiles([load[index] for load in burst])}" for index, name in enumerate(LOAD_PHASES, 1)
        )
        spare_count = sum(load[2] == load[3] for load in burst)
        assigned = format_quantiles([load[0] - burst[0][0] for load in burst])
        print(f"{len(burst)} loads, {spare_count} with a spare; p50/p90/max ms: assigned {assigned}", *phases, sep=", ")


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
        report = json.loads(Path(page).with_name("report.json").read_text())
        print_timeline(report)
        for surge in report["surges"][:1]:
            print_loads(Path(page).with_name("logs"), surge["model"])
        print(*(line[:200] for line in lines if line.startswith(SUMMARY_PREFIXES) or "VIOLATED" in line), sep="\n")
        print(lines[-1])


if __name__ == "__main__":
    main()
