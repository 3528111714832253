#!/usr/bin/env python3
"""Checks the promises as deployed: TLS, keys, the proxy, stock clients, large payloads, real runtimes and a canary.

Has the requirements of run.py, and tritonclient[all], onnx and Pillow. See journal/independent-check.md.
"""

import argparse
import asyncio
import contextlib
import os
import random
import re
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import (
    CLIENT_DELAY_SECONDS,
    OUTCOMES,
    Check,
    Verdict,
    check_revocations,
    check_scenario,
    compute_result_p99,
    count_reasons,
    report_verdicts,
)
from cluster import Cluster, Pool, build_installation, start_cluster, wait_until
from history import Change, History, Interval, Sample
from recording import sample_replicas
from stock_clients import KEY_WEIGHTS, MODELS, LoadGenerator, StockRequest, write_artifact

CANARY_PERCENT = 25
KEY_REFUSALS = ("UNAUTHENTICATED", "FORBIDDEN")


def create_pool(cluster: Cluster) -> None:
    entries: Pool = {}
    for index, name in enumerate([*MODELS, "versioned", "versioned"]):
        path = cluster.directory / f"artifact-{index}"
        header = write_artifact(path, name, index)
        digest = cluster.run_modelpool("push", path).split()[0]
        cluster.history.artifacts[digest] = (name, header)
        if name not in entries:
            fields = {"memory": "64MiB"} if header else {"runtime": name, "memory": "384MiB"}
            entries[name] = MODELS[name].build_entry(name, digest) | fields
            if name != "critical":
                entries[name]["reserve"]["slots"] = 0.5
    cluster.change_pool("create", "", lambda pool: pool.update(entries))
    wait_for_reserves(cluster)


def wait_for_reserves(cluster: Cluster) -> None:
    def has_reserves() -> bool:
        names = [key.split()[0] for key in sample_replicas(cluster)]
        return all(names.count(name) >= model.reserved_replicas for name, model in MODELS.items())

    wait_until("pinned replicas", has_reserves)


@contextlib.contextmanager
def start_proxy(cluster: Cluster) -> Iterator[tuple[int, int]]:
    """Yields the proxy's REST and gRPC ports."""
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        ports = first.getsockname()[1], second.getsockname()[1]
    options = [f"--dir={cluster.directory}", f"--http-port={ports[0]}", f"--grpc-port={ports[1]}"]
    with (cluster.directory / "logs/proxy.log").open("a") as log:
        process = subprocess.Popen([cluster.installation / "bin/modelpool", "proxy", *options], stdout=log, stderr=log)
    probe = ["curl", "--silent", "--fail", "--noproxy", "*", f"http://127.0.0.1:{ports[0]}/v2/health/ready"]
    try:
        wait_until(
            "readiness of the proxy", lambda: subprocess.run(probe, capture_output=True, check=False).returncode == 0
        )
        yield ports
    finally:
        process.terminate()
        process.wait()


def record_command(cluster: Cluster, kind: str, value: str, *arguments: str) -> None:
    change = Change(kind, value, time.monotonic())
    cluster.history.changes.append(change)
    cluster.run_modelpool(*arguments)
    change.acknowledged = time.monotonic()


def hold_canary(cluster: Cluster, digest: str) -> None:
    options = ["--approve", f"--percent={CANARY_PERCENT}"]
    record_command(cluster, "approve", digest, "rollout", "start", "versioned", digest, *options)
    time.sleep(4)
    cluster.history.phases.append(Interval("canary", digest, time.monotonic(), time.monotonic() + 6))
    time.sleep(6)


def run_faults(cluster: Cluster) -> None:
    gateways, workers = cluster.list_nodes("gateway"), cluster.list_nodes("worker")
    time.sleep(10)
    for worker in workers:
        match = re.search(r"^\S+_preemptions_total\S* (\S+)", cluster.call_http(worker, "/metrics")[1], re.MULTILINE)
        values = {"preemptions": int(float(match[1])) if match else 0}
        cluster.history.worker_samples.append(Sample(worker, time.monotonic(), time.monotonic(), values))
    kinds = ("pause", "kill", "isolate", "terminate")
    for kind, node in [*zip(kinds, gateways * 2), *zip(kinds, workers)]:
        with cluster.inject_fault(kind, [node]):
            time.sleep(5)
        time.sleep(3)
    for worker, signal_number in zip(workers[-2:], (signal.SIGKILL, signal.SIGSTOP)):
        cluster.signal_model_processes(worker, signal_number)
        time.sleep(4)
    active, first, second = (digest for digest, (model, _) in cluster.history.artifacts.items() if model == "versioned")
    hold_canary(cluster, first)
    with cluster.inject_fault("pause", gateways[:1]):
        record_command(cluster, "revoke", first, "revoke", "versioned", first)
        time.sleep(1)
    hold_canary(cluster, second)
    with cluster.inject_fault("isolate", gateways[1:2]):
        record_command(cluster, "revoke", active, "revoke", "versioned", active)
        record_command(cluster, "key", "revoked", "keys", "revoke", "revoked")
        time.sleep(1)
    time.sleep(3)
    cluster.history.phases.append(Interval("recovered", "", time.monotonic()))
    time.sleep(8)


def list_requests(history: History) -> list[StockRequest]:
    return [request for request in history.requests if isinstance(request, StockRequest)]


def select_proxied_requests(history: History, model: str) -> list[StockRequest]:
    return [r for r in list_requests(history) if (r.gateway, r.key, r.model) == ("proxy", "valid", model)]


def check_replies(history: History) -> Verdict:
    """P1: a right result or a documented outcome. Only a worker's fault or a partition may fail an attempt."""

    def is_allowed(request: StockRequest) -> bool:
        if request.reason == "NO_REPLY":  # A gRPC channel waits for up to 20 s before it connects again.
            return bool(history.find_faults(request.gateway, request.sent - 20, request.received))
        if request.reason in ("MODEL_FAILED", "WORKER_LOST"):
            faults = history.find_faults("", request.sent - 3, request.received)
            return any(fault.subject.startswith("worker") or fault.kind == "isolate" for fault in faults)
        return request.reason in ("RESULT", "CANCELLED", *OUTCOMES, *KEY_REFUSALS)

    requests = list_requests(history)
    return str(count_reasons(requests)), [str(request) for request in requests if not is_allowed(request)]


def check_deadlines(history: History) -> Verdict:
    """P1: the proxy replies by the model's deadline, whatever happens to the gateways."""
    requests = [request for request in history.requests if request.gateway == "proxy"]
    delays = [(r.received - r.sent - MODELS[r.model].deadline_ms / 1000, r) for r in requests]
    late = [f"{delay:.3f} s late: {request}" for delay, request in delays if delay > CLIENT_DELAY_SECONDS]
    return f"{len(delays)} replies, at most {max(delay for delay, _ in delays):.3f} s after the deadline", late


def check_latency(history: History) -> Verdict:
    """P2, over all requests that were offered to the proxy."""
    requests = select_proxied_requests(history, "critical")
    p99 = compute_result_p99(requests)
    return f"p99 {p99 * 1000:.0f} ms, {count_reasons(requests)}", [f"p99 is {p99:.3f} s"] if p99 > 0.18 else []


def check_keys(history: History) -> Verdict:
    """A key is never refused for a model that it names, and gets no result for another or after its revocation."""
    revocation = next((change for change in history.changes if change.kind == "key"), Change("key", "", float("inf")))
    violations = []
    for request in list_requests(history):
        is_forbidden = request.key == "narrow" and request.model != "critical"
        is_revoked = request.key == "revoked" and request.sent > revocation.acknowledged
        may_be_revoked = request.key == "revoked" and request.received > revocation.start
        if request.status == 200 and (is_forbidden or is_revoked):
            violations.append(f"result without permission: {request}")
        if request.reason in KEY_REFUSALS and not (is_forbidden or may_be_revoked):
            violations.append(f"refusal of a valid key: {request}")
    reasons = count_reasons(request for request in history.requests if request.reason in KEY_REFUSALS)
    return str(reasons), violations + [f"no {reason}" for reason in KEY_REFUSALS if reason not in reasons]


def check_canary(history: History) -> Verdict:
    """A held canary gives its share of the results, within four standard deviations."""
    shares = []
    for phase in (phase for phase in history.phases if phase.kind == "canary"):
        results = [r for r in history.requests if r.model == "versioned" and r.status == 200]
        digests = [result.body for result in results if phase.overlaps(result.sent, result.sent)]
        shares.append(round(100 * digests.count(phase.subject) / max(1, len(digests))))
    violations = [f"{share}%, expected {CANARY_PERCENT}%" for share in shares if abs(share - CANARY_PERCENT) > 12]
    return f"shares {shares}", violations if shares else ["no samples"]


def check_coverage(history: History) -> Verdict:
    """Requests were preempted and cancelled, and after the last fault every model has results for half of its own."""
    start = next((phase.start for phase in history.phases if phase.kind == "recovered"), 0)
    preemption_count = sum(sample.values["preemptions"] for sample in history.worker_samples)
    violations = [] if preemption_count else ["no preemption"]
    summaries = [f"{preemption_count} preemptions before the first fault"]
    for model in MODELS:
        requests = select_proxied_requests(history, model)
        summaries.append(f"{model} {count_reasons(requests)}")
        reasons = count_reasons(request for request in requests if request.sent > start)
        if reasons.get("RESULT", 0) <= sum(reasons.values()) / 2:
            violations.append(f"{model} after the last fault: {reasons}")
    return "; ".join(summaries), violations


CHECKS: dict[str, Check] = {
    "scenario": check_scenario,
    "P1 replies": check_replies,
    "P1 deadlines": check_deadlines,
    "P2 latency": check_latency,
    "P5 revocations": check_revocations,
    "keys": check_keys,
    "canary": check_canary,
    "coverage": check_coverage,
}


def create_keys(cluster: Cluster) -> dict[str, str]:
    keys = {}
    for name in KEY_WEIGHTS:
        path, models = cluster.directory / f"{name}.key", "critical" if name == "narrow" else "*"
        cluster.run_modelpool("keys", "create", name, "--models", models, "--secret-file", path)
        keys[name] = path.read_text().strip()
    return keys


def record_run(cluster: Cluster, seed: int) -> None:
    create_pool(cluster)
    keys = create_keys(cluster)
    with start_proxy(cluster) as ports, ThreadPoolExecutor() as executor:
        generator = LoadGenerator(cluster, ports, keys, random.Random(seed))
        load = executor.submit(asyncio.run, generator.generate_load())
        try:
            run_faults(cluster)
        except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
            cluster.history.errors.append(repr(error))
        finally:
            generator.stop.set()
        cluster.history.load_averages.append(os.getloadavg()[0])
        load.result()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and history.pickle")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    os.environ["MODELPOOL_ALLOW_PROCESS_RUNTIME"] = "true"
    installation = options.installation or build_installation()
    cluster_options = ["--tls", "--worker-max-models=6", "--worker-memory=2GiB"]
    with start_cluster(options.directory.resolve(), installation, 6, 3, *cluster_options, slot_count=2) as cluster:
        record_run(cluster, options.seed)
    return 0 if report_verdicts(cluster.history, CHECKS) else 1


if __name__ == "__main__":
    sys.exit(main())
