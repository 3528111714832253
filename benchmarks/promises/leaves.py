#!/usr/bin/env python3
"""Checks the leaves of a swarm: they upload nothing, and their fetches survive faults of peers and of the leader.

Has the requirements of run.py, and needs four CPUs. See journal/independent-check.md.
"""

import argparse
import contextlib
import json
import os
import random
import re
import sys
import time
from pathlib import Path

from cluster import Cluster, build_installation, start_cluster, wait_until
from recording import sample_replicas
from workload import Model

WORKER_COUNT = 16
SEED_COUNT = 6
SWARM_BYTES = 128 << 20


def push_artifact(cluster: Cluster, byte_count: int) -> str:
    header = json.dumps({"compute_ms": 5, "load_ms": 0, "compute": "wait", "key": "leaves"})
    path = cluster.directory / "artifact"
    path.write_bytes(f"{header}\n".encode() + os.urandom(byte_count))
    return cluster.run_modelpool("push", path).split()[0]


def reserve_replicas(cluster: Cluster, name: str, priority: str, digest: str, replica_count: int) -> None:
    """Replaces every model but "critical" with name."""
    entry = Model(priority, 5, 1000, 0, 10, 10, replica_count).build_entry(name, digest)
    models = [model for model in cluster.read_models() if model["name"] == "critical"]
    body = json.dumps({"models": [*models, entry]})
    status, reply = cluster.call_http(cluster.leader, "/v1/pool?prune=true", body, timeout=8)
    if status != 200:
        raise RuntimeError(f"reserve of {replica_count} replicas for {name}: status {status}, {reply}")


def list_hosts(cluster: Cluster, name: str) -> set[str]:
    """Returns the workers with a ready replica of the model name."""
    return {key.split()[1] for key in sample_replicas(cluster) if key.split()[0] == name}


def wait_for_hosts(cluster: Cluster, name: str, count: int) -> set[str]:
    wait_until(f"{count} replicas of {name}", lambda: len(list_hosts(cluster, name)) >= count)
    return list_hosts(cluster, name)


def read_byte_count(cluster: Cluster, workers: set[str], direction: str) -> float:
    pattern = rf"^modelpool_\w*artifact_{direction}_bytes_total\S* (\S+)"
    texts = [cluster.call_http(worker, "/metrics")[1] for worker in workers]
    values = [float(value) for text in texts for value in re.findall(pattern, text, re.MULTILINE)]
    if not values:
        raise RuntimeError(f"no metric of {workers} matches {pattern}")
    return sum(values)


def run_scale_out(cluster: Cluster, protected_workers: set[str], fault: str, generator: random.Random) -> None:
    """Spreads a new artifact from SEED_COUNT workers to all. fault begins once the leaves have a quarter of it."""
    digest = push_artifact(cluster, SWARM_BYTES)
    reserve_replicas(cluster, fault, "standard", digest, SEED_COUNT)
    leaves = protected_workers - wait_for_hosts(cluster, fault, SEED_COUNT)
    sent_bytes, received_bytes = (read_byte_count(cluster, leaves, name) for name in ("sent", "received"))
    start = time.monotonic()
    reserve_replicas(cluster, fault, "standard", digest, WORKER_COUNT)
    expected_bytes = received_bytes + len(leaves) * SWARM_BYTES / 4
    wait_until("a quarter of the artifact", lambda: read_byte_count(cluster, leaves, "received") > expected_bytes)
    peers = generator.sample(sorted(set(cluster.list_nodes("worker")) - protected_workers), 5)
    faults = {
        "peer-faults": [("pause", peers[:4]), ("kill", peers[4:])],
        "leader-fault": [("kill", [cluster.leader]), ("pause", peers[:2])],
    }
    with contextlib.ExitStack() as stack:
        for kind, nodes in faults.get(fault, []):
            stack.enter_context(cluster.inject_fault(kind, nodes))
        wait_until(f"replicas on {leaves}", lambda: leaves <= list_hosts(cluster, fault))
        seconds = time.monotonic() - start
    wait_for_hosts(cluster, fault, WORKER_COUNT)
    sent_bytes = read_byte_count(cluster, leaves, "sent") - sent_bytes
    print(f"{fault}: {len(leaves)} leaves were ready after {seconds:.1f} s, and uploaded {sent_bytes:.0f} bytes")
    if fault == "no-fault":
        cluster.expect_equal("bytes that the leaves uploaded", sent_bytes, 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    installation = options.installation or build_installation()
    # Only a worker with as many CPUs as slots is a leaf.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    generator = random.Random(options.seed)
    with start_cluster(
        options.directory.resolve(), installation, WORKER_COUNT, 1, "--worker-bandwidth=20MB"
    ) as cluster:
        reserve_replicas(cluster, "critical", "critical", push_artifact(cluster, 1 << 20), 4)
        protected_workers = wait_for_hosts(cluster, "critical", 4)
        for fault in ("no-fault", "peer-faults", "leader-fault"):
            run_scale_out(cluster, protected_workers, fault, generator)
    print(f"commit {cluster.history.commit}:", "; ".join(cluster.history.errors) or "PASS")
    return 1 if cluster.history.errors else 0


if __name__ == "__main__":
    sys.exit(main())
