#!/usr/bin/env python3
"""Checks the promises as a black box: records clients' requests under load and faults, then checks the record.

Needs root, iproute2 and Python 3.11. Shares no code with `modelpool bench`. See journal/independent-check.md.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import os
import random
import re
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Event
from pathlib import Path

from checks import report_verdicts
from cluster import REPOSITORY, Cluster, run_command, run_modelpool, wait_until
from history import History, Sample, load_history
from scenario import Scenario
from workload import MODELS, generate_load


def create_pool(cluster: Cluster) -> None:
    files = {}
    names = [*MODELS, "versioned", "critical", "critical"]
    for index, name in enumerate(names):
        fields = {"compute_ms": MODELS[name].compute_ms, "load_ms": 500, "compute": "wait", "key": str(index)}
        header = json.dumps(fields) if index < len(names) - 1 else "an unloadable artifact"
        path = cluster.directory / f"artifact-{index}"
        path.write_bytes(f"{header}\n".encode() + random.randbytes(1 << 20))
        files[str(path)] = (name, header)
    lines = run_modelpool("push", "--dir", cluster.directory, *files).splitlines()
    digests = {path: digest for digest, path in (line.split("  ") for line in lines)}
    cluster.history.artifacts = {digests[path]: artifact for path, artifact in files.items()}
    entries = {name: MODELS[name].build_entry(name, digest) for name, digest in zip(MODELS, cluster.history.artifacts)}
    cluster.change_pool("create", "", lambda pool: pool.update(entries))

    def has_reserves() -> bool:
        keys = [key.split()[0] for key in sample_replicas(cluster)]
        return all(keys.count(name) >= model.reserved_replicas for name, model in MODELS.items())

    wait_until("pinned replicas", has_reserves)
    cluster.history.replica_samples.clear()


def sample_replicas(cluster: Cluster) -> dict[str, int]:
    """Records the ready replicas as "MODEL WORKER" keys, and updates cluster.leader."""
    start = time.monotonic()
    status, body = cluster.call_http(random.choice(cluster.list_nodes("controller")), "/v1/status")
    if status != 200:
        return {}
    reply = json.loads(body)
    cluster.leader = reply["leader"]
    values = {
        f"{replica['model']} {worker['id']}": 1
        for worker in reply["workers"]
        for replica in worker["replicas"]
        if worker["live"] and replica["state"] == "ready"
    }
    cluster.history.replica_samples.append(Sample(cluster.leader, start, time.monotonic(), values))
    return values


def sample_worker(cluster: Cluster, worker: str) -> None:
    start = time.monotonic()
    match = re.search(
        r"^modelpool_worker_policy_revision\S* (\S+)", cluster.call_http(worker, "/metrics")[1], re.MULTILINE
    )
    if match:
        cluster.history.worker_samples.append(
            Sample(worker, start, time.monotonic(), {"revision": int(float(match[1]))})
        )


def start_observers(cluster: Cluster, stop: Event) -> list[threading.Thread]:
    markers = itertools.count(2)

    def increment_marker() -> None:
        marker = next(markers)
        cluster.change_pool("marker", str(marker), lambda pool: pool["marker"]["quota"].update(rate=marker))

    def repeat_action(action: Callable[[], object]) -> None:
        while not stop.is_set():
            try:
                action()
            except (OSError, RuntimeError, ValueError, KeyError) as error:
                cluster.history.errors.append(repr(error))
            time.sleep(0.5)

    actions: list[Callable[[], object]] = [
        increment_marker,
        partial(sample_replicas, cluster),
        lambda: cluster.history.load_averages.append(os.getloadavg()[0]),
        *(partial(cluster.read_pool, controller) for controller in cluster.list_nodes("controller")),
        *(partial(sample_worker, cluster, worker) for worker in cluster.list_nodes("worker")),
    ]
    threads = [threading.Thread(target=repeat_action, args=[action], daemon=True) for action in actions]
    for thread in threads:
        thread.start()
    return threads


def run_load_process(gateways: dict[str, str], seed: int, surge: Event, stop: Event, output: Connection) -> None:
    output.send(asyncio.run(generate_load(gateways, seed, surge, stop)))


def record_run(cluster: Cluster, seed: int, random_seconds: float) -> None:
    create_pool(cluster)
    surge, stop = multiprocessing.Event(), multiprocessing.Event()
    receiver, sender = multiprocessing.Pipe(duplex=False)
    gateways = {gateway: cluster.nodes[gateway]["http"] for gateway in cluster.list_nodes("gateway")}
    multiprocessing.Process(target=run_load_process, args=(gateways, seed, surge, stop, sender)).start()
    sender.close()
    observers = start_observers(cluster, stop)
    try:
        Scenario(cluster, seed, surge).run_phases(random_seconds)
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        cluster.history.errors.append(repr(error))
    finally:
        stop.set()
        cluster.history.requests = receiver.recv()
    for observer in observers:
        observer.join()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and history.pickle")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--gateways", type=int, choices=(3, 4, 5), default=3)
    parser.add_argument("--random-seconds", type=float, default=60, help="length of the phase of random faults")
    parser.add_argument("--check-only", action="store_true", help="check the history of an earlier run of your own")
    options = parser.parse_args()
    directory = options.directory.resolve()
    if not options.check_only:
        directory.mkdir(parents=True)
        history = History(run_command("git", "-C", REPOSITORY, "rev-parse", "--short", "HEAD").strip())
        sizes = f"--workers 10 --worker-slots 4 --gateways {options.gateways}".split()
        try:
            run_modelpool("up", "--dir", directory, "--empty", "--namespaces", *sizes)
            record_run(Cluster(directory, history), options.seed, options.random_seconds)
            history.save(directory / "history.pickle")
        finally:
            run_modelpool("down", "--dir", directory)
    return 0 if report_verdicts(load_history(directory / "history.pickle")) else 1


if __name__ == "__main__":
    sys.exit(main())
