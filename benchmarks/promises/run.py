#!/usr/bin/env python3
"""Checks the promises as a black box: records clients' requests under load and faults, then checks the record.

Needs root, iproute2, Python 3.11 and its package h2 (Debian: python3-h2); --short and --outages also need e2fsprogs and
loop devices. Shares no code with `modelpool bench`. See journal/zone-outages.md and journal/independent-check.md.
"""

import argparse
import os
import sys
from collections.abc import Callable
from pathlib import Path

from checks import ALL_CHECKS, OUTAGE_CHECKS, SHORT_CHECKS, report_verdicts
from cluster import build_installation, run_command, start_cluster
from history import load_history
from machines import Machines, mount_disks
from outages import Outages
from recording import record_run


def reduce_start_up_work(installation: Path) -> None:
    """On a few CPUs, the nodes' compilers and warm-ups would leave none for the replicas that the checks wait for."""
    run_command(installation / "bin/modelpool", "train")
    os.environ["MODELPOOL_WARM_UP_LIMIT"] = "0s"
    for role in ("GATEWAY", "CONTROLLER"):
        os.environ[f"MODELPOOL_{role}_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"


def record_zoned_run(
    options: argparse.Namespace, installation: Path, worker_count: int, run_phases: Callable[[Outages], None]
) -> None:
    directory = options.directory.resolve()
    nodes = [f"{role}-{index}" for role in ("controller", "gateway") for index in range(3)]
    with (
        mount_disks(directory, nodes) as disks,
        start_cluster(directory, installation, worker_count, 3, "--zones=3") as cluster,
    ):
        machines = Machines(cluster, disks)
        record_run(cluster, options.seed, 0.5, lambda scenario: run_phases(Outages(scenario, machines, options.seed)))


def record_history(options: argparse.Namespace) -> None:
    installation = options.installation or build_installation()
    if len(os.sched_getaffinity(0)) <= 4:
        reduce_start_up_work(installation)
    seconds = options.random_seconds
    if options.outages:
        record_zoned_run(options, installation, 6, lambda outages: outages.run_random_episodes(seconds))
    elif options.short:
        record_zoned_run(options, installation, options.workers, lambda outages: outages.run_short_phases(seconds))
    else:
        with start_cluster(options.directory.resolve(), installation, options.workers, options.gateways) as cluster:
            record_run(cluster, options.seed, 0.5, lambda scenario: scenario.run_phases(seconds))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and history.pickle")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=10, help="at least 10; replica subsets need more than 40")
    parser.add_argument("--random-seconds", type=float, default=60, help="length of the phase of random faults")
    parser.add_argument("--check-only", action="store_true", help="check the history of an earlier run of your own")
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--gateways", type=int, choices=range(3, 9), default=3)
    modes.add_argument("--short", action="store_true", help="fewer phases, and only the checks that hold on two cores")
    modes.add_argument("--outages", action="store_true", help="only the random episodes of outages.py, on six workers")
    options = parser.parse_args()
    if not options.check_only:
        options.directory.mkdir(parents=True)
        record_history(options)
    checks = OUTAGE_CHECKS if options.outages else SHORT_CHECKS if options.short else ALL_CHECKS
    return 0 if report_verdicts(load_history(options.directory / "history.pickle"), checks) else 1


if __name__ == "__main__":
    sys.exit(main())
