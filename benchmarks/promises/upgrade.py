#!/usr/bin/env python3
"""Checks a rolling upgrade under load: creates a cluster with an old installation and replaces one node at a time.

Has the requirements of run.py. See journal/independent-check.md.
"""

import argparse
import json
import sys
import time
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from checks import GENERAL_CHECKS, Verdict, count_reasons, report_verdicts, select_requests
from cluster import Cluster, Pool, build_installation, start_cluster
from history import History
from recording import record_run
from scenario import Scenario

HISTORY_PATH = "/v1/history?limit=1000"


def read_stored_data(cluster: Cluster) -> dict[str, object]:
    revocations = cluster.read_json("/v1/revocations")["revocations"]
    listing = cluster.run_modelpool("artifacts", "list")
    return {
        "keys": cluster.read_json("/v1/keys")["keys"],
        "tokens": cluster.read_json("/v1/tokens")["tokens"],
        # The model "versioned" is approved again and revoked again during the upgrade.
        "revocations": [entry for entry in revocations if entry["model"] != "versioned"],
        "artifacts": sorted(digest for digest in cluster.history.artifacts if digest in listing),
    }


def update_critical_model(fields: Mapping[str, object], pool: Pool) -> None:
    pool["critical"].update(fields)


def change_policy(scenario: Scenario, wait_seconds: float) -> None:
    scenario.start_rollout()
    scenario.revoke_inactive_digest()
    scenario.toggle_quota()
    time.sleep(wait_seconds)


def replace_node(cluster: Cluster, node: str, installation: Path) -> None:
    """Stops node with SIGTERM, starts it from installation, and waits until it is ready."""
    entry = cluster.nodes[node]
    command = [argument.replace(str(cluster.installation), str(installation)) for argument in entry["command"]]
    if command == entry["command"]:
        raise RuntimeError(f"the command of {node} does not name {cluster.installation}: {command}")
    entry["command"] = command
    with cluster.inject_fault("terminate", [node]):
        pass


def replace_nodes(scenario: Scenario, installation: Path, roles: list[str]) -> None:
    """Changes the policy after every second node, and halfway through a role also while only gateways relay it."""
    cluster = scenario.cluster
    for role in roles:
        nodes = cluster.list_nodes(role)
        for index, node in enumerate(nodes):
            replace_node(cluster, node, installation)
            time.sleep(2)
            if index == (len(nodes) - 1) // 2:
                with cluster.inject_fault("cut-controllers", scenario.workers):
                    change_policy(scenario, 6)
                time.sleep(4)
            elif index % 2 == 0:
                change_policy(scenario, 2)
    cluster.installation = installation


def run_upgrade(installation: Path, roles: list[str], scenario: Scenario) -> None:
    cluster = scenario.cluster
    cluster.run_modelpool("keys", "create", "client", "--models", "critical")
    cluster.run_modelpool("tokens", "create", "operator", "--role", "change")
    active, spare, _ = (digest for digest, (model, _) in cluster.history.artifacts.items() if model == "critical")
    for digests in ([active, spare], [active]):
        fields = {"approved_digests": digests, "active_digest": active}
        cluster.change_pool("edit", "", partial(update_critical_model, fields))
    with scenario.record_phase("surge"):
        scenario.surge.set()
        change_policy(scenario, 5)
    cluster.run_modelpool("snapshot", "save", cluster.directory / "backup.json")
    (cluster.directory / "backup-models.json").write_text(json.dumps(cluster.read_models()))
    stored_data = read_stored_data(cluster)
    cluster.expect_equal("empty stored data", [name for name, entries in stored_data.items() if not entries], [])
    cluster.expect_equal("artifacts before the upgrade", stored_data["artifacts"], sorted(cluster.history.artifacts))
    old_entries = cluster.read_json(HISTORY_PATH)["history"]
    with scenario.record_phase("upgrade"):
        replace_nodes(scenario, installation, roles)
    cluster.expect_equal("stored data after the upgrade", read_stored_data(cluster), stored_data)
    entries = cluster.read_json(HISTORY_PATH)["history"]
    cluster.expect_equal("lost history entries", [entry for entry in old_entries if entry not in entries], [])
    time.sleep(5)


def check_old_backup(cluster: Cluster) -> None:
    """Restores the backup as an ordinary change, and again after the loss of every controller's disk."""
    backup = cluster.directory / "backup.json"
    stored_data = read_stored_data(cluster)
    expected_models = json.loads((cluster.directory / "backup-models.json").read_text())
    cluster.run_modelpool("snapshot", "restore", backup, "--reapprove", "--prune")
    cluster.expect_equal("models after the restore", cluster.read_models(), expected_models)
    # Not change_pool: the restore has lowered the marker, which a recorded read would report as stale.
    changed_pool = json.dumps(
        {"models": [model | {"deadline": "7s"} for model in cluster.read_json("/v1/pool")["models"]]}
    )
    cluster.expect_equal(
        "status of a change", cluster.call_http("controller-0", "/v1/pool", changed_pool, timeout=8)[0], 200
    )
    with cluster.erase_controllers():
        cluster.run_modelpool("snapshot", "restore", "--force", backup)
    cluster.expect_equal("models after the forced restore", cluster.read_models(), expected_models)
    cluster.expect_equal("stored data after the forced restore", read_stored_data(cluster), stored_data)


def check_results(history: History) -> Verdict:
    """Every request of the critical model has a result, unless its own gateway is being replaced."""
    requests = select_requests(history, "upgrade", "critical")
    violations = [f"no result: {request}" for request in requests if request.status != 200]
    return str(count_reasons(requests)), violations if requests else ["no requests"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and history.pickle")
    parser.add_argument("old_installation", type=Path, help="an output of bin/build for the old commit")
    parser.add_argument("--installation", type=Path, help="the new installation; by default, this checkout's")
    parser.add_argument("--order", default="store,controller,worker,gateway", help="the order of the roles")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    installation = (options.installation or build_installation()).resolve()
    with start_cluster(options.directory.resolve(), options.old_installation.resolve(), 10, 3) as cluster:
        record_run(cluster, options.seed, 0, partial(run_upgrade, installation, options.order.split(",")))
        check_old_backup(cluster)
    print(f"upgrade to {(installation / 'COMMIT').read_text().strip()}, in the order {options.order}")
    return 0 if report_verdicts(cluster.history, GENERAL_CHECKS | {"critical results": check_results}) else 1


if __name__ == "__main__":
    sys.exit(main())
