#!/usr/bin/env python3
"""Prints, as a Markdown table, when the loads of each phase of a run finished, and what they waited for.

Usage: benchmarks/scale/phases.py REPORT_JSON LOG_DIRECTORY

A phase begins with a surge, a fault or the end of a fault. It has the loads that were assigned to a worker from then
until the next phase. LOG_DIRECTORY is searched recursively for the workers' logs.
"""

import json
import re
import sys
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

LOAD_PATTERN = re.compile(r'"time":"([^"]+)".*replica of (\S+) is ready after (\d+) ms: \D+(\d+)\D+(\d+)\D+(\d+)')


@dataclass(frozen=True)
class Load:
    """One load. Its first two times are seconds of the scenario, and the others are durations in seconds."""

    group: str
    assigned: float
    ready: float
    memory_wait: float
    artifact_wait: float
    model_time: float


def read_loads(log_directory: Path, start_unix_s: float) -> list[Load]:
    loads = []
    for log in log_directory.rglob("worker-*.log"):
        for match in LOAD_PATTERN.finditer(log.read_text()):
            ready = datetime.fromisoformat(match[1]).timestamp() - start_unix_s
            total, reserved, _, verified = (int(value) / 1000 for value in match.groups()[2:])
            group = re.sub(r"-\d+$", "", match[2])
            loads.append(Load(group, ready - total, ready, reserved, verified - reserved, total - verified))
    return sorted(loads, key=lambda load: load.ready)


def list_phases(report: dict[str, Any]) -> list[tuple[float, str]]:
    names: dict[float, list[str]] = defaultdict(list)
    for surge in report["surges"]:
        names[surge["at_s"]].append("surge")
    for fault in report["faults"]:
        names[round(fault["at_s"])].append(fault["action"])
        if fault["until_s"] is not None and fault["action"] != "stall":
            names[round(fault["until_s"])].append("return")
    return [(second, ", ".join(sorted(set(names[second])))) for second in sorted(names)]


def format_parts(loads: list[Load], start: float) -> str:
    parts = [(load.assigned - start, load.memory_wait, load.artifact_wait, load.model_time) for load in loads]
    return " + ".join(f"{fmean(column):.2f}" for column in zip(*parts, strict=True))


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    report = json.loads(Path(sys.argv[1]).read_text())
    loads = read_loads(Path(sys.argv[2]), report["start_up"]["end_unix_ms"] / 1000)
    phases = list_phases(report)
    ends = [second for second, _ in phases[1:]] + [report["run"]["scenario"]["duration_s"]]
    print(
        "| Phase | Models | Loads | Half; 90%; last, s | First 90%: order + memory + artifact + model, s | Last 10% |"
    )
    print("|---|---|---|---|---|---|")
    for (start, name), end in zip(phases, ends, strict=True):
        for group in report["groups"]:
            selected = [load for load in loads if load.group == group["name"] and start <= load.assigned < end]
            if selected:
                tail_index = int(0.9 * (len(selected) - 1))
                times = "; ".join(
                    f"{selected[index].ready - start:.1f}" for index in (len(selected) // 2, tail_index, -1)
                )
                parts = (format_parts(selected[: tail_index + 1], start), format_parts(selected[tail_index:], start))
                print(f"| {start} s: {name}", group["name"], len(selected), times, *parts, sep=" | ", end=" |\n")


if __name__ == "__main__":
    main()
