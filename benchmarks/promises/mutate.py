#!/usr/bin/env python3
"""Tests the checks: adds one violation of each kind to a history, and expects the matching check to report it."""

import argparse
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import checks
from history import History, load_history


def corrupt_output(history: History) -> None:
    first, second = checks.select_requests(history, "steady", "critical")[:2]
    first.body = second.body.replace(second.payload, first.payload)


def drop_reply(history: History) -> None:
    checks.select_requests(history, "steady", "critical")[0].status = 0


def delay_replies(history: History) -> None:
    for request in checks.select_requests(history, "surge", "critical")[::50]:
        request.received += 0.3


def exceed_quota(history: History) -> None:
    results = [request for request in checks.select_requests(history, "steady", "limited") if request.status == 200]
    history.requests += results[::5]


def lose_change(history: History) -> None:
    history.pool_samples[-1].values["marker"] -= 3


def delay_policy(history: History) -> None:
    last = history.worker_samples[-1]
    history.worker_samples.append(replace(last, values={"revision": last.values["revision"] - 15}))


def serve_revoked_digest(history: History) -> None:
    revocation = next(change for change in history.changes if change.kind == "revoke")
    result = next(request for request in history.requests if request.status == 200 and revocation.value in request.body)
    history.requests.append(replace(result, sent=revocation.acknowledged + 0.001, received=revocation.acknowledged + 1))


def evict_pinned_replicas(history: History) -> None:
    sample = history.replica_samples[-1]
    for key in [key for key in sample.values if key.startswith("critical ")][5:]:
        del sample.values[key]


def lose_lease(history: History) -> None:
    checks.select_requests(history, "outage", "critical")[0].headers["modelpool-reason"] = "POLICY_STALE"


def refuse_after_recovery(history: History) -> None:
    fault = next(fault for fault in history.faults if fault.subject.startswith("gateway") and fault.kind == "pause")
    request = next(request for request in history.requests if request.model == "critical")
    history.requests.append(replace(request, gateway=fault.subject, sent=fault.end + 0.1, status=429))


def refuse_below_quota(history: History) -> None:
    checks.select_requests(history, "gateways", "light")[1].headers["modelpool-reason"] = "QUOTA_EXCEEDED"


def lose_readiness(history: History) -> None:
    surge = next(phase for phase in history.phases if phase.kind == "surge")
    next(sample for sample in history.gateway_samples if sample.start > surge.start).values["ready"] = 503


def eject_all_gateways(history: History) -> None:
    for sample in history.gateway_samples[-100:]:
        sample.values["preferred"] = 503


def prefer_unready_gateway(history: History) -> None:
    for sample in [sample for sample in history.gateway_samples if sample.source == "gateway-0"][-2:]:
        sample.values.update(ready=503, preferred=200)


def delay_refusals(history: History) -> None:
    for request in checks.select_requests(history, "flood", "limited")[::20]:
        request.received += 0.2


def lose_live_worker(history: History) -> None:
    history.placement_samples[0].values["lost"] += 1


def delay_reply_without_leader(history: History) -> None:
    checks.select_requests(history, "leader", "critical")[0].received += 0.2


def leak_listener(history: History) -> None:
    history.warm_up_samples[-1].values["loopback_listeners"] += 1


MUTATIONS: list[tuple[Callable[[History], None], checks.Check]] = [
    (corrupt_output, checks.check_replies),
    (drop_reply, checks.check_replies),
    (delay_replies, checks.check_deadlines),
    (delay_replies, checks.check_latency),
    (exceed_quota, checks.check_quotas),
    (lose_change, checks.check_durability),
    (delay_policy, checks.check_propagation),
    (serve_revoked_digest, checks.check_revocations),
    (evict_pinned_replicas, checks.check_reserves),
    (lose_lease, checks.check_availability),
    (refuse_after_recovery, checks.check_failover),
    (refuse_below_quota, checks.check_quota_loans),
    (lose_readiness, checks.check_readiness),
    (eject_all_gateways, checks.check_preference),
    (prefer_unready_gateway, checks.check_preference),
    (delay_refusals, checks.check_flood),
    (lose_live_worker, checks.check_leader_loss),
    (delay_reply_without_leader, checks.check_leader_loss),
    (leak_listener, checks.check_warm_up),
]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the directory of a run of run.py")
    path = parser.parse_args().directory / "history.pickle"
    missed_count = 0
    for mutate, check in MUTATIONS:
        history = load_history(path)
        original_violations = set(check(history)[1])
        mutate(history)
        violations = set(check(history)[1]) - original_violations
        print(f"{'DETECTED' if violations else 'MISSED'} {mutate.__name__} by {check.__name__}")
        missed_count += not violations
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
