#!/usr/bin/env python3
"""Checks a rolling upgrade of the pool of deployed.py: TLS, keys, the proxy, stock clients and real runtimes.

Follows the changelog's order, and waits for complete reserves after each node, as the runbook says. Has the
requirements of deployed.py. See journal/release-0.5-checks.md.
"""

import argparse
import asyncio
import contextlib
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import Check, Verdict, check_revocations, check_scenario, count_reasons, report_verdicts
from cluster import Cluster, build_installation, start_cluster
from deployed import (
    CANARY_PERCENT,
    check_canary,
    check_deadlines,
    check_keys,
    check_replies,
    create_keys,
    create_pool,
    record_command,
    select_proxied_requests,
    start_proxy,
    wait_for_reserves,
)
from history import History, Interval
from stock_clients import MODELS, LoadGenerator
from upgrade import replace_node

WARM_UP_SECONDS = 20


def replace_role(cluster: Cluster, role: str, installation: Path) -> None:
    for node in cluster.list_nodes(role):
        replace_node(cluster, node, installation)
        wait_for_reserves(cluster)
        time.sleep(3)
        if (role, node) == ("gateway", cluster.list_nodes("gateway")[0]):
            record_command(cluster, "key", "revoked", "keys", "revoke", "revoked")


def replace_cluster(cluster: Cluster, installation: Path) -> None:
    """Holds a canary through the upgrade of the controllers, and promotes it before that of the workers."""
    previous, canary, _ = (digest for digest, (model, _) in cluster.history.artifacts.items() if model == "versioned")
    options = ["--approve", f"--percent={CANARY_PERCENT}"]
    record_command(cluster, "approve", canary, "rollout", "start", "versioned", canary, *options)
    replace_role(cluster, "store", installation)
    replace_role(cluster, "controller", installation)
    cluster.history.phases.append(Interval("canary", canary, time.monotonic(), time.monotonic() + 6))
    time.sleep(6)
    cluster.run_modelpool("rollout", "promote", "versioned")
    cluster.run_modelpool("rollout", "status", "versioned", "--wait")
    record_command(cluster, "revoke", previous, "revoke", "versioned", previous)
    replace_role(cluster, "worker", installation)
    replace_role(cluster, "gateway", installation)
    cluster.installation = installation


def record_upgrade(cluster: Cluster, installation: Path, seed: int) -> None:
    create_pool(cluster)
    keys = create_keys(cluster)
    with contextlib.ExitStack() as old_proxy, contextlib.ExitStack() as new_proxy, ThreadPoolExecutor() as executor:
        generator = LoadGenerator(cluster, old_proxy.enter_context(start_proxy(cluster)), keys, random.Random(seed))
        load = executor.submit(asyncio.run, generator.generate_load())
        try:
            time.sleep(WARM_UP_SECONDS)
            cluster.history.phases.append(Interval("upgrade", "", time.monotonic()))
            replace_cluster(cluster, installation)
            generator.proxy_ports = new_proxy.enter_context(start_proxy(cluster))
            time.sleep(1)
            old_proxy.close()
            time.sleep(10)
        except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
            cluster.history.errors.append(repr(error))
        finally:
            generator.stop.set()
        cluster.history.load_averages.append(os.getloadavg()[0])
        load.result()


def check_results(history: History) -> Verdict:
    """Every request through the proxy has a result, unless its client cancels it or its model exceeds its quota."""
    start = next((phase.start for phase in history.phases if phase.kind == "upgrade"), float("inf"))
    summaries, violations = [], []
    for name, model in MODELS.items():
        requests = [request for request in select_proxied_requests(history, name) if request.sent > start]
        allowed = {"RESULT", "CANCELLED", *(["QUOTA_EXCEEDED"] if model.offered_rate > model.quota_rate else [])}
        summaries.append(f"{name} {count_reasons(requests)}")
        violations += [f"no result: {request}" for request in requests if request.reason not in allowed]
        violations += [] if requests else [f"no requests for {name}"]
    return "; ".join(summaries), violations


CHECKS: dict[str, Check] = {
    "scenario": check_scenario,
    "P1 replies": check_replies,
    "P1 deadlines": check_deadlines,
    "P5 revocations": check_revocations,
    "keys": check_keys,
    "canary": check_canary,
    "results": check_results,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and history.pickle")
    parser.add_argument("old_installation", type=Path, help="an output of bin/build for the old commit")
    parser.add_argument("--installation", type=Path, help="the new installation; by default, this checkout's")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    os.environ["MODELPOOL_ALLOW_PROCESS_RUNTIME"] = "true"
    installation = (options.installation or build_installation()).resolve()
    directory, old_installation = options.directory.resolve(), options.old_installation.resolve()
    cluster_options = ["--tls", "--worker-max-models=6", "--worker-memory=2GiB"]
    with start_cluster(directory, old_installation, 6, 3, *cluster_options) as cluster:
        record_upgrade(cluster, installation, options.seed)
    print(f"upgrade to {(installation / 'COMMIT').read_text().strip()}")
    return 0 if report_verdicts(cluster.history, CHECKS) else 1


if __name__ == "__main__":
    sys.exit(main())
