#!/usr/bin/env python3
"""Checks batching, shared processes, pipelines, Python models, tenants, usage and labels under faults, in three zones.

Has the requirements of run.py --outages, and NumPy and onnx. See journal/independent-check.md.
"""

import argparse
import asyncio
import hashlib
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path

from checks import report_verdicts
from cluster import Cluster, Pool, build_installation, start_cluster
from feature_checks import FEATURE_CHECKS
from feature_load import (
    CALLED_MODELS,
    LABEL,
    LABELLED_MODELS,
    PIPELINE_SOURCE,
    PYTHON_SOURCE,
    TRAFFIC,
    generate_load,
    write_onnx_model,
)
from history import Change, Sample, load_history
from machines import Machines, mount_disks
from outages import Outages
from recording import start_observers
from run import reduce_start_up_work
from scenario import Scenario

COMMAND_TIMEOUT_SECONDS = 300


def register_artifact(cluster: Cluster, path: Path, model: str, factor: int | str) -> str:
    """Records the factor of the artifact, or its defect, and returns its digest."""
    digest = f"sha256:{hashlib.sha256(path.read_bytes()).hexdigest()}"
    cluster.history.artifacts[digest] = (model, str(factor))
    return digest


def create_pool(cluster: Cluster) -> None:
    names = [*TRAFFIC, "marker", "versioned"]
    factors = {name: index + 2 for index, name in enumerate(names)}
    paths = [cluster.directory / f"artifact-{index}" for index in range(len(names))]
    entries: Pool = {}
    for factor, (name, path) in enumerate(zip(names, paths), 2):
        if name == "python":
            path.write_text(PYTHON_SOURCE.replace("FACTOR", str(factor)))
        elif name == "pipeline":
            path.write_text(PIPELINE_SOURCE)
        else:
            write_onnx_model(path, factor)
        total = sum(factors[called] for called in CALLED_MODELS)
        digest = register_artifact(cluster, path, name, total if name == "pipeline" else factor)
        entries.setdefault(name, {"name": name, "approved_digests": [digest], "deadline": "5s", "quota": {"rate": 200}})
    cluster.run_modelpool("push", *paths)
    for name in ("python", "batched"):
        entries[name] |= {"batching": {"max_batch_size": 16}, "max_replicas": 2}
    for name in ("python", "pipeline"):
        entries[name] |= {"memory": "512MiB", "reserve": {"replicas": 2}, "max_replicas": 2}
    for name in LABELLED_MODELS:
        entries[name]["version_labels"] = {LABEL: entries[name]["approved_digests"][0]}
    entries["pinned"] |= {"reserve": {"replicas": 1}, "max_replicas": 2}
    entries["limited"]["quota"] = {"rate": 20, "burst": 10}
    entries["marker"]["quota"] = {"rate": 1}
    cluster.tenants = [{"name": "trial", "quota": {"rate": 2}}]
    cluster.change_pool("create", "", lambda pool: pool.update(entries))
    for name in ("python", "pipeline", "pinned"):
        cluster.run_modelpool("rollout", "status", name, "--wait")


def run_until_decided(cluster: Cluster, *arguments: str | Path) -> bool:
    """Repeats a command that a fault interrupts. Returns True if it succeeds, and False if its rollout halts."""
    command = [cluster.installation / "bin/modelpool", *arguments, "--dir", cluster.directory]
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        last_line = (result.stdout + result.stderr).strip().rsplit("\n", 1)[-1]
        print(f"{time.strftime('%T')} {' '.join(map(str, arguments))}: {result.returncode} {last_line}", flush=True)
        if result.returncode == 0 or "halted" in result.stderr:
            return result.returncode == 0
        time.sleep(3)
    raise TimeoutError(f"{arguments} has failed for {COMMAND_TIMEOUT_SECONDS} s")


def repeat_deployments(cluster: Cluster, model: str, seed: float, stop: threading.Event) -> None:
    """Deploys good and defective versions under one label, and undoes some. Each Change has the digest that must serve."""
    generator = random.Random(seed)
    serving = next(digest for digest, (name, _) in cluster.history.artifacts.items() if name == model)
    previous = ""
    while not stop.wait(generator.uniform(6, 10)):
        change = Change(f"deploy {model}", "", time.monotonic())
        cluster.history.changes.append(change)
        if previous and generator.random() < 0.4:
            run_until_decided(cluster, "rollout", "undo", model)
            run_until_decided(cluster, "rollout", "status", model, "--wait")
            serving, previous = previous, ""
        else:
            defect = generator.choice(["", "", "", "rejecting", "incompatible", "unloadable"])
            factor = generator.randrange(100, 1 << 40)
            path = cluster.directory / f"{model}-{factor}-{defect}.onnx"
            write_onnx_model(path, factor, defect)
            digest = register_artifact(cluster, path, model, defect or factor)
            succeeded = run_until_decided(cluster, "deploy", model, path, "--label", LABEL)
            cluster.expect_equal(f"success of the deployment of {path.name}", succeeded, not defect)
            serving, previous = (digest, serving) if succeeded else (serving, "")
            if not succeeded and generator.random() < 0.5:
                run_until_decided(cluster, "revoke", model, digest)
        change.value, change.acknowledged = serving, time.monotonic()


def run_faults(scenario: Scenario, outages: Outages, exact_usage: Event, seconds: float) -> None:
    cluster, generator = scenario.cluster, scenario.generator
    for controller in scenario.controllers:
        cluster.copy_disk(controller)
    time.sleep(20)
    outages.run_random_episodes(seconds)
    scenario.run_random_faults(seconds / 2)
    time.sleep(12)
    # No gateway exits from here on, so docs/tenants.md promises exact totals.
    exact_usage.set()
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        cluster.signal_model_processes(generator.choice(scenario.workers), signal.SIGKILL)
        kind, node = generator.choice(
            [(kind, cluster.leader) for kind in ("kill", "pause", "isolate", "terminate", "old-disk", "empty-disk")]
            + [(kind, generator.choice(scenario.gateways)) for kind in ("pause", "isolate")]
            + [("empty-disk", generator.choice(cluster.list_nodes(role))) for role in ("worker", "store")]
        )
        scenario.hold_fault(kind, [node], generator.uniform(1, 6))
        time.sleep(generator.uniform(3, 12))
    time.sleep(15)


def sample_usage(cluster: Cluster) -> None:
    start = time.monotonic()
    reply = cluster.read_json("/v1/usage?window=total&by=tenant,model&limit=10000")
    values = {
        f"{row.get('tenant')} {row['model']} {column}": row[column]
        for row in reply["rows"]
        for column in ("requests", "results", "refusals")
    }
    if not reply["missing_gateways"]:
        cluster.history.usage_samples.append(Sample("usage", start, time.monotonic(), values))


def repeat_usage_samples(cluster: Cluster, stop: threading.Event) -> None:
    while not stop.wait(1):
        sample_usage(cluster)


def record_run(cluster: Cluster, machines: Machines, seed: int, seconds: float) -> None:
    # While a store is silent, an approval takes 0.5 s more, so its If-Match would always lose against the marker's.
    cluster.change_lock = threading.Lock()
    create_pool(cluster)
    exact_usage, stop_load, stop_changes = multiprocessing.Event(), multiprocessing.Event(), threading.Event()
    receiver, sender = multiprocessing.Pipe(duplex=False)
    gateways = {gateway: cluster.nodes[gateway] for gateway in cluster.list_nodes("gateway")}
    multiprocessing.get_context("fork").Process(
        target=lambda: sender.send(asyncio.run(generate_load(gateways, seed, exact_usage, stop_load)))
    ).start()
    sender.close()
    observers = start_observers(cluster, stop_load, False)
    scenario = Scenario(cluster, seed, multiprocessing.Event())
    try:
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(repeat_usage_samples, cluster, stop_changes)] + [
                executor.submit(repeat_deployments, cluster, model, scenario.generator.random(), stop_changes)
                for model in LABELLED_MODELS
            ]
            try:
                run_faults(scenario, Outages(scenario, machines, seed), exact_usage, seconds)
            finally:
                stop_changes.set()
        for future in futures:
            future.result()
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        cluster.history.errors.append(repr(error))
    finally:
        stop_load.set()
        cluster.history.requests += receiver.recv()
    for observer in observers:
        observer.join()
    time.sleep(5)
    sample_usage(cluster)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and history.pickle")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120, help="the faults take about 2.5 times this long")
    parser.add_argument("--check-only", action="store_true", help="check the history of an earlier run of your own")
    options = parser.parse_args()
    directory = options.directory.resolve()
    if not options.check_only:
        directory.mkdir(parents=True)
        installation = options.installation or build_installation()
        if len(os.sched_getaffinity(0)) <= 4:
            reduce_start_up_work(installation)
        nodes = [f"{role}-{index}" for role in ("controller", "gateway") for index in range(3)]
        sizes = ["--zones=3", "--stores=3", "--worker-memory=4GiB", "--worker-max-models=6"]
        with (
            mount_disks(directory, nodes) as disks,
            start_cluster(directory, installation, 3, 3, *sizes, slot_count=2) as cluster,
        ):
            record_run(cluster, Machines(cluster, disks), options.seed, options.seconds)
    return 0 if report_verdicts(load_history(directory / "history.pickle"), FEATURE_CHECKS) else 1


if __name__ == "__main__":
    sys.exit(main())
