"""Creates the pool, and records the load and the observers' samples while a scenario runs."""

import asyncio
import gc
import itertools
import json
import multiprocessing
import os
import random
import re
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.synchronize import Event

from cluster import Cluster, wait_until
from history import Sample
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
    lines = cluster.run_modelpool("push", *files).splitlines()
    digests = {path: digest for digest, path in (line.split("  ") for line in lines)}
    cluster.history.artifacts = {digests[path]: artifact for path, artifact in files.items()}
    entries = {name: MODELS[name].build_entry(name, digest) for name, digest in zip(MODELS, cluster.history.artifacts)}
    entries["light"]["reserve"]["replicas"] += max(0, len(cluster.list_nodes("worker")) - 10)
    reserves = {name: entry["reserve"]["replicas"] for name, entry in entries.items() if "reserve" in entry}
    cluster.history.reserved_replicas = reserves
    cluster.change_pool("create", "", lambda pool: pool.update(entries))

    def has_reserves() -> bool:
        keys = [key.split()[0] for key in sample_replicas(cluster)]
        return all(keys.count(name) >= count for name, count in reserves.items())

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


def sample_gateway(cluster: Cluster, gateway: str) -> None:
    """Records the HTTP status of each health endpoint, or 0 if there is no reply."""
    start = time.monotonic()
    values = {name: cluster.call_http(gateway, f"/v2/health/{name}")[0] for name in ("ready", "preferred")}
    cluster.history.gateway_samples.append(Sample(gateway, start, time.monotonic(), values))


def sample_warm_up(cluster: Cluster, gateway: str) -> None:
    """Records the gateway's listeners, and whether its ports show a model of the warm-up."""
    start = time.monotonic()
    lines = cluster.run_in_namespace(gateway, "ss", "-Hltn").splitlines()
    loopback_count = sum("127.0.0.1" in line.split()[3] for line in lines)
    values = {
        "loopback_listeners": loopback_count,
        "other_listeners": len(lines) - loopback_count,
        "metrics": cluster.call_http(gateway, "/metrics")[1].count("warm-up"),
        "model_status": cluster.call_http(gateway, "/v2/models/warm-up-critical")[0],
    }
    cluster.history.warm_up_samples.append(Sample(gateway, start, time.monotonic(), values))


def start_observers(cluster: Cluster, stop: Event, samples_warm_up: bool) -> list[threading.Thread]:
    markers = itertools.count(2)
    gateway_cycle = itertools.cycle(cluster.list_nodes("gateway"))

    def increment_marker() -> None:
        marker = next(markers)
        cluster.change_pool("marker", str(marker), lambda pool: pool["marker"]["quota"].update(rate=marker))

    def repeat_action(action: Callable[[], object]) -> None:
        while not stop.is_set():
            try:
                action()
            except (OSError, RuntimeError, ValueError, KeyError, subprocess.CalledProcessError) as error:
                cluster.history.errors.append(repr(error))
            time.sleep(0.5)

    actions: list[Callable[[], object]] = [
        increment_marker,
        partial(sample_replicas, cluster),
        *([lambda: sample_warm_up(cluster, next(gateway_cycle))] if samples_warm_up else []),
        lambda: cluster.history.load_averages.append(os.getloadavg()[0]),
        *(partial(cluster.read_pool, controller) for controller in cluster.list_nodes("controller")),
        *(partial(sample_worker, cluster, worker) for worker in cluster.list_nodes("worker")),
        *(partial(sample_gateway, cluster, gateway) for gateway in cluster.list_nodes("gateway")),
    ]
    threads = [threading.Thread(target=repeat_action, args=[action], daemon=True) for action in actions]
    for thread in threads:
        thread.start()
    return threads


def record_run(cluster: Cluster, seed: int, http2_fraction: float, run_scenario: Callable[[Scenario], None]) -> None:
    create_pool(cluster)
    surge, stop = multiprocessing.Event(), multiprocessing.Event()
    receiver, sender = multiprocessing.Pipe(duplex=False)
    gateways = {gateway: cluster.nodes[gateway] for gateway in cluster.list_nodes("gateway")}

    def run_load_process() -> None:
        gc.disable()  # A full collection of 100,000 recorded requests would stall the client for up to 0.3 s.
        sender.send(asyncio.run(generate_load(gateways, seed, http2_fraction, surge, stop)))

    multiprocessing.get_context("fork").Process(target=run_load_process).start()
    sender.close()
    observers = start_observers(cluster, stop, os.environ.get("MODELPOOL_WARM_UP_LIMIT") != "0s")
    try:
        run_scenario(Scenario(cluster, seed, surge))
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        cluster.history.errors.append(repr(error))
    finally:
        stop.set()
        cluster.history.requests += receiver.recv()
    for observer in observers:
        observer.join()
