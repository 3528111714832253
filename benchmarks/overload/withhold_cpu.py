#!/usr/bin/env python3
"""Runs a command while real-time processes take a share of each of its CPUs in bursts, as a hypervisor does.

Usage: benchmarks/overload/withhold_cpu.py [OPTION ...] COMMAND [ARGUMENT ...]

It needs root or CAP_SYS_NICE, and delays every other process on those CPUs too. The lengths of the bursts and of the
gaps between them are exponentially distributed, and depend only on --seed. The last line gives the share that was
taken. The exit status is the command's.

The kernel moves a thread off a CPU that a real-time process occupies, which it cannot do for stolen time. So by
default the bursts of all CPUs coincide, and no thread escapes them.
"""

import argparse
import multiprocessing
import os
import random
import subprocess
import sys
import time
from multiprocessing.process import BaseProcess
from pathlib import Path

MAX_BURST_FACTOR = 5


def occupy_cpu(cpu: int, options: argparse.Namespace, start_time: float, parent_pid: int) -> None:
    """Spins on `cpu` during each burst, until the process `parent_pid` has exited."""
    os.sched_setaffinity(0, {cpu})
    generator = random.Random(f"{options.seed}/{cpu if options.independent else ''}")
    mean_burst_s = options.burst_ms / 1000
    end_time = start_time
    while os.getppid() == parent_pid:
        gap_s, burst_s = (mean_burst_s * min(MAX_BURST_FACTOR, generator.expovariate(1)) for _ in range(2))
        burst_time = end_time + gap_s * (1 - options.share) / options.share
        end_time = burst_time + burst_s
        time.sleep(max(0, burst_time - time.monotonic()))
        while time.monotonic() < end_time:
            pass


def start_competitor(cpu: int, options: argparse.Namespace, start_time: float) -> BaseProcess:
    process = multiprocessing.get_context("fork").Process(
        target=occupy_cpu, args=(cpu, options, start_time, os.getpid())
    )
    process.start()
    return process


def stop_competitors(processes: list[BaseProcess]) -> float:
    """Returns the CPU time in seconds that `processes` have used."""
    cpu_s = 0.0
    for process in processes:
        if process.is_alive():
            cpu_s += int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e9
        process.kill()
    return cpu_s


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--share", type=float, default=0.25, help="the share of each CPU to take (default: 0.25)")
    parser.add_argument("--burst-ms", type=float, default=15, help="the mean length of a burst (default: 15)")
    parser.add_argument("--independent", action="store_true", help="give each CPU bursts of its own")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if not options.command or not 0 < options.share <= 0.9 or options.burst_ms <= 0:
        parser.error("expected a command, a --share above 0 and up to 0.9, and a positive --burst-ms")
    return options


def main() -> int:
    options = parse_options()
    start_time = time.monotonic()
    processes = [start_competitor(cpu, options, start_time) for cpu in sorted(os.sched_getaffinity(0))]
    try:
        for process in processes:
            assert process.pid is not None
            os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(1))
        return subprocess.call(options.command)
    except OSError as error:
        sys.exit(f"cannot set SCHED_FIFO or start {options.command[0]}: {error}")
    finally:
        share = stop_competitors(processes) / len(processes) / (time.monotonic() - start_time)
        print(f"withheld {share:.1%} of {len(processes)} CPUs")


if __name__ == "__main__":
    sys.exit(main())
