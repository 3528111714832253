"""Checks a history of features.py. No check has a limit below a second."""

import dataclasses
import itertools
import json
from collections import Counter
from typing import Any

from checks import (
    OUTCOMES,
    PROPAGATION_SECONDS,
    Check,
    Verdict,
    check_durability,
    check_propagation,
    check_revocations,
    check_scenario,
    count_reasons,
    find_quota_excess,
)
from feature_load import CRASH_INDEX, LABELLED_MODELS, TABLE_SIZE, FeatureRequest
from history import History


def list_requests(history: History) -> list[FeatureRequest]:
    return [request for request in history.requests if isinstance(request, FeatureRequest)]


def parse_outputs(request: FeatureRequest) -> dict[str, Any]:
    return {output["name"]: output["data"] for output in json.loads(request.body)["outputs"]}


def is_right_result(history: History, request: FeatureRequest) -> bool:
    reply, outputs = json.loads(request.body), parse_outputs(request)
    model, factor = history.artifacts.get(reply["model_version"], ("", ""))
    expected_tenants = [request.tenant] * (len(request.indexes) // 2) if model in ("python", "pipeline") else None
    return bool(
        model == request.model
        and factor.isdigit()
        and max(request.indexes) < TABLE_SIZE
        and reply["id"] == request.payload
        and outputs.get("y") == [index * int(factor) for index in request.indexes]
        and outputs.get("tenant") == expected_tenants
    )


def is_allowed_reply(history: History, request: FeatureRequest) -> bool:
    if request.status == 0:
        faults = history.find_faults(request.gateway, request.sent, request.received)
        return any(fault.kind in ("kill", "terminate", "empty-disk") for fault in faults)
    if request.status == 200:
        return is_right_result(history, request)
    if request.reason == "BAD_REQUEST":
        return max(request.indexes) >= TABLE_SIZE
    if request.reason == "MODEL_FAILED" and CRASH_INDEX not in request.indexes:
        return bool(history.find_faults("", request.sent - 10, request.received))
    return OUTCOMES.get(request.reason) == (request.headers.get("modelpool-outcome"), request.status)


def check_replies(history: History) -> Verdict:
    """P1: each result has its own rows and tenant, and no request fails for another's input."""
    requests = list_requests(history)
    results = [request for request in requests if request.status == 200]
    joined_count = sum(2 * parse_outputs(r)["row_count"][0] > len(r.indexes) for r in results if r.model == "python")
    violations = [str(request) for request in requests if not is_allowed_reply(history, request)]
    summary = f"{len(requests)} requests, {joined_count} joined in Python: {count_reasons(requests)}"
    return f"{summary}; results {dict(Counter(r.model for r in results))}", violations


def check_versions(history: History) -> Verdict:
    """From 5 s after a rollout has completed, halted or been undone, only the digest that must serve gives results."""
    violations, result_count, change_count = [], 0, 0
    for model in LABELLED_MODELS:
        changes = [change for change in history.changes if change.kind == f"deploy {model}"]
        results = [request for request in list_requests(history) if request.model == model and request.status == 200]
        change_count += len(changes)
        for change, end in zip(changes, [*(change.start for change in changes[1:]), float("inf")]):
            settled = [r for r in results if change.acknowledged + PROPAGATION_SECONDS < r.sent and r.received < end]
            result_count += len(settled)
            violations += [f"expected {change.value}: {r}" for r in settled if change.value not in r.body]
    return f"{change_count} rollouts, {result_count} results", violations if result_count else ["no results"]


def check_labels(history: History) -> Verdict:
    """A request that names the label is never refused because of the version that the label names."""
    requests = [request for request in list_requests(history) if request.version]
    violations = [str(r) for r in requests if r.reason in ("NO_CAPACITY", "UNKNOWN_MODEL") and "version" in r.body]
    unnamed = [r for r in list_requests(history) if r.model in LABELLED_MODELS and not r.version]
    return f"with the label {count_reasons(requests)}, without {count_reasons(unnamed)}", violations


def check_quotas(history: History) -> Verdict:
    """P3 for a model with several tenants, and for a tenant whose quota equals that of "small-0" in workload.py."""
    trial = [dataclasses.replace(r, model="small-0") for r in list_requests(history) if r.tenant == "trial"]
    excesses = {
        "limited": find_quota_excess(history, "limited"),
        "trial": find_quota_excess(dataclasses.replace(history, requests=list(trial)), "small-0"),
    }
    violations = [f"{name}: {count:.2f} too many from {at:.1f}" for name, (count, at) in excesses.items() if count > 0]
    return ", ".join(f"{name} {-count:.2f} below the bound" for name, (count, _) in excesses.items()), violations


def check_usage(history: History) -> Verdict:
    """Totals never exceed what clients have sent. Without a gateway's exit they are exact, and never decrease."""
    minimum: Counter[str] = Counter()
    maximum: Counter[str] = Counter()
    for request in list_requests(history):
        columns = {"results": request.status == 200, "refusals": request.status in (429, 503), "requests": True}
        for column, applies in columns.items():
            key = f"{request.tenant} {request.model} {column}"
            # A gateway without a lease judges no key and no model name.
            minimum[key] += applies and request.status not in (0, 503)
            maximum[key] += applies or request.status == 0
    totals = history.usage_samples[-1].values
    violations = [
        f"{key}: {totals.get(key, 0)}, expected {minimum[key]} to {maximum[key]}"
        for key in sorted({*totals, *maximum})
        if not (minimum[key] if "-exact" in key else 0) <= totals.get(key, 0) <= maximum[key]
    ]
    for earlier, later in itertools.pairwise(history.usage_samples):
        keys = [key for key, count in earlier.values.items() if "-exact" in key and later.values.get(key, 0) < count]
        violations += [f"{len(keys)} totals decreased at {later.start:.1f}, such as {key}" for key in keys[:1]]
    counts = [sum(count for key, count in source.items() if key.endswith("results")) for source in (totals, minimum)]
    return f"{counts[0]} of {counts[1]} results are counted, {len(history.usage_samples)} samples", violations


FEATURE_CHECKS: dict[str, Check] = {
    "scenario": check_scenario,
    "P1 replies": check_replies,
    "P3 quotas": check_quotas,
    "P4 durability": check_durability,
    "P4 propagation": check_propagation,
    "P5 revocations": check_revocations,
    "versions": check_versions,
    "labels": check_labels,
    "usage": check_usage,
}
