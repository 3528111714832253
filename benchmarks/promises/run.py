#!/usr/bin/env python3
"""Checks the promises as a black box: records clients' requests under load and faults, then checks the record.

Needs root, iproute2, Python 3.11 and its package h2 (Debian: python3-h2). Shares no code with `modelpool bench`.
See journal/independent-check.md.
"""

import argparse
import os
import sys
from pathlib import Path

from checks import ALL_CHECKS, SHORT_CHECKS, report_verdicts
from cluster import build_installation, run_command, start_cluster
from history import load_history
from recording import record_run
from scenario import Scenario


def reduce_start_up_work(installation: Path) -> None:
    """On a few CPUs, the nodes' compilers and warm-ups would leave none for the replicas that the checks wait for."""
    run_command(installation / "bin/modelpool", "train")
    os.environ["MODELPOOL_WARM_UP_LIMIT"] = "0s"
    for role in ("GATEWAY", "CONTROLLER"):
        os.environ[f"MODELPOOL_{role}_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and history.pickle")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--gateways", type=int, choices=range(3, 9), default=3)
    parser.add_argument("--workers", type=int, default=10, help="at least 10; replica subsets need more than 40")
    parser.add_argument("--random-seconds", type=float, default=60, help="length of the phase of random faults")
    parser.add_argument("--short", action="store_true", help="fewer phases, and only the checks that hold on two cores")
    parser.add_argument("--check-only", action="store_true", help="check the history of an earlier run of your own")
    options = parser.parse_args()
    directory = options.directory.resolve()
    run_phases, checks = (
        (Scenario.run_short_phases, SHORT_CHECKS) if options.short else (Scenario.run_phases, ALL_CHECKS)
    )
    if not options.check_only:
        installation = options.installation or build_installation()
        if len(os.sched_getaffinity(0)) <= 4:
            reduce_start_up_work(installation)
        with start_cluster(directory, installation, options.workers, options.gateways) as cluster:
            record_run(cluster, options.seed, 0.5, lambda scenario: run_phases(scenario, options.random_seconds))
    return 0 if report_verdicts(load_history(directory / "history.pickle"), checks) else 1


if __name__ == "__main__":
    sys.exit(main())
