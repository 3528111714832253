#!/usr/bin/env python3
"""Measures 20 ms requests beside bulk requests that saturate one two-slot worker. All of them burn CPU time.

The worker gets the first two CPUs, and the other nodes and the clients the rest.
With --bulk-policy, the worker has spare slots, so that the kernel's priorities decide instead.
"""

import argparse
import contextlib
import os
import random
import threading
import time
from pathlib import Path

from local_pool import Pool, start_pool

WARM_UP_SECONDS = 10
SECONDS = 40
MEAN_GAP_SECONDS = 0.1
BULK_MS = 100
SMALL_MS = 20


def demote_model_processes(pool: Pool, policy: str) -> None:
    for children in Path(f"/proc/{pool.get_node('worker')['pid']}/task").glob("*/children"):
        for pid in children.read_text().split():
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)
                if policy == "idle":
                    os.sched_setscheduler(int(thread.name), os.SCHED_IDLE, os.sched_param(0))


def move_other_nodes(pool: Pool, cpus: list[int]) -> None:
    for pid in [os.getpid(), *(pool.get_node(role)["pid"] for role in ("gateway", "controller", "store"))]:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)


def measure_latencies(pool: Pool, client_count: int) -> None:
    latencies: list[float] = []

    def send_small_request(send_time: float) -> None:
        succeeded = pool.send_inference("small")
        latencies.append(1000 * (time.monotonic() - send_time) if succeeded else float("inf"))

    with pool.saturate_slots("bulk", client_count) as bulk_times:
        senders = []
        start_time = time.monotonic() + WARM_UP_SECONDS
        while time.monotonic() < start_time + SECONDS:
            time.sleep(random.expovariate(1 / MEAN_GAP_SECONDS))
            if time.monotonic() < start_time:
                latencies.clear()
            senders.append(threading.Thread(target=send_small_request, args=(time.monotonic(),)))
            senders[-1].start()
        for sender in senders:
            sender.join()
    latencies.sort()
    bulk_count = sum(start_time <= end_time < start_time + SECONDS for end_time in bulk_times)
    useful_percent = (bulk_count * BULK_MS + len(latencies) * SMALL_MS) / (2000 * SECONDS) * 100
    p50, p99 = (latencies[int(share * len(latencies))] for share in (0.5, 0.99))
    print(f"{len(latencies)} requests: p50 {p50:.1f} ms, p99 {p99:.1f} ms; useful CPU time {useful_percent:.1f}%")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=Path, help="a checkout or an installation")
    parser.add_argument("--bulk-policy", choices=["nice", "idle"])
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:2])
    with start_pool(arguments.installation, slot_count=8 if arguments.bulk_policy else 2) as pool:
        move_other_nodes(pool, cpus[2:])
        bulk = pool.push_model("bulk", BULK_MS, 0, 32) | {"priority": "bulk"}
        pool.apply_models(bulk)
        if arguments.bulk_policy:
            demote_model_processes(pool, arguments.bulk_policy)
        pool.apply_models(bulk, pool.push_model("small", SMALL_MS, 0, 32))
        measure_latencies(pool, 3)


if __name__ == "__main__":
    main()
