"""Checks a history against the promises. Each check returns a summary and its violations."""

import bisect
import hashlib
import itertools
import json
from collections import Counter
from collections.abc import Callable, Iterable

from history import History, Request, Sample
from suffix_sums import SuffixSums
from workload import MODELS

Verdict = tuple[str, list[str]]
PROPAGATION_SECONDS = 5
# A gateway without the new policy serves for one more lease of 4 s, and docs/quotas.md allows 0.3 s beyond that.
QUOTA_CHANGE_SECONDS = 4.3
# Allowance for the network and for scheduling between the gateway's timers and the client.
CLIENT_DELAY_SECONDS = 0.1
# Gateways decide from reports that are up to 1 s old, and need 1 s more to end an ejection early.
EJECTION_OVERLAP_SECONDS = 3
# docs/inference.md: the warm-up ends within a minute after readiness. The rest allows for closing its listeners.
WARM_UP_SECONDS = 62
# An aggregator detects a flood from 800 refusals a second.
MIN_FLOOD_RATE = 1000
# In these phases, a majority of the gateways is up and connected.
AVAILABLE_PHASES = ("maintenance", "outage", "disks", "gateways", "restore", "recovered", "flood", "leader")
OUTCOMES = {
    **dict.fromkeys(("QUOTA_EXCEEDED", "NO_CAPACITY", "MODEL_LOADING"), ("overload", 429)),
    **dict.fromkeys(("POLICY_STALE", "DRAINING"), ("overload", 503)),
    **dict.fromkeys(
        ("DEADLINE", "WORKER_LOST", "MODEL_FAILED", "DIGEST_REVOKED", "DEPENDENCY_FAILED"), ("fallback", 504)
    ),
}


def compute_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(len(ordered) * fraction))] if ordered else float("inf")


def count_reasons(requests: Iterable[Request]) -> dict[str, int]:
    return dict(Counter(request.reason for request in requests).most_common())


def has_healthy_gateway(history: History, request: Request) -> bool:
    return not history.find_faults(request.gateway, request.sent - 1, request.received)


def select_requests(history: History, phase_name: str, model: str) -> list[Request]:
    """Returns the requests for model that were sent in the phase to a gateway without a fault."""
    return [
        request
        for phase in history.phases
        if phase.kind == phase_name
        for request in history.requests
        if request.model == model and phase.start <= request.sent <= phase.end and has_healthy_gateway(history, request)
    ]


def is_valid_reply(history: History, request: Request) -> bool:
    reply = json.loads(request.body)
    if request.status == 200:
        model, header = history.artifacts.get(reply["model_version"], ("", ""))
        return bool(
            model == request.model == reply["model_name"]
            and reply["id"] == request.payload
            and reply["parameters"]["digest"] == reply["model_version"]
            and reply["outputs"][0]["data"] == [hashlib.sha256((header + request.payload).encode()).hexdigest()]
        )
    outcome = request.headers.get("modelpool-outcome")
    # A gateway that has just started has no policy, so it cannot name the fallback.
    fallbacks = {MODELS[request.model].fallback}
    if request.reason == "POLICY_STALE" and any(
        fault.kind in ("kill", "terminate", "empty-disk")
        for fault in history.find_faults(request.gateway, request.sent, request.received)
    ):
        fallbacks.add(None)
    return (
        OUTCOMES.get(request.reason) == (outcome, request.status)
        and reply["error"].startswith(request.reason)
        and request.model in reply["error"]
        and ("retry-after" in request.headers) == (outcome == "overload")
        and request.headers.get("modelpool-fallback") in fallbacks
    )


def check_replies(history: History) -> Verdict:
    """P1: one well-formed, right reply, unless the gateway's process ended."""
    violations = []
    for request in history.requests:
        if request.status == 0:
            faults = history.find_faults(request.gateway, request.sent, request.received)
            if not any(fault.kind in ("kill", "terminate", "empty-disk") for fault in faults):
                violations.append(f"no reply: {request}")
        elif not is_valid_reply(history, request):
            violations.append(f"invalid reply: {request}")
    http2_count = sum(request.uses_http2 for request in history.requests)
    return f"{len(history.requests)} requests, {http2_count} over HTTP/2: {count_reasons(history.requests)}", violations


def check_deadlines(history: History) -> Verdict:
    """P1: a running gateway replies by the model's deadline."""
    delays = [
        (request.received - request.sent - MODELS[request.model].deadline_ms / 1000, request)
        for request in history.requests
        if request.status
        and not any(
            fault.kind not in ("isolate", "cut-controllers")
            for fault in history.find_faults(request.gateway, request.sent - 1, request.received)
        )
    ]
    late = [f"{delay:.3f} s late: {request}" for delay, request in delays if delay > CLIENT_DELAY_SECONDS]
    return f"{len(delays)} replies, at most {max(delay for delay, _ in delays):.3f} s after the deadline", late


def compute_result_p99(requests: Iterable[Request]) -> float:
    """A request without a result counts as infinitely slow."""
    return compute_percentile((r.received - r.scheduled if r.status == 200 else float("inf") for r in requests), 0.99)


def check_latency(history: History) -> Verdict:
    """P2, over all offered requests."""
    requests = select_requests(history, "surge", "critical")
    p99 = compute_result_p99(requests)
    return f"p99 {p99 * 1000:.0f} ms, {count_reasons(requests)}", [f"p99 is {p99:.3f} s"] if p99 > 0.18 else []


def create_token_counter(history: History, model: str) -> Callable[[float], float]:
    """Returns a function from a time to the tokens that the model's quota can have produced, from an arbitrary origin."""
    rate = MODELS[model].quota_rate
    steps = [(0.0, rate)]
    for change in (change for change in history.changes if change.kind == "quota" and model == "limited"):
        if float(change.value) == rate:  # A raise counts from its first attempt, and cancels a pending reduction.
            steps = [step for step in steps if step[0] < change.start] + [(change.start, rate)]
        else:
            steps.append((change.acknowledged + QUOTA_CHANGE_SECONDS, float(change.value)))
    totals = [0.0, *itertools.accumulate(rate * (end - start) for (start, rate), (end, _) in itertools.pairwise(steps))]

    def count_tokens(time: float) -> float:
        index = bisect.bisect_left(steps, (time,)) - 1
        return totals[index] + steps[index][1] * (time - steps[index][0])

    return count_tokens


def find_quota_excess(history: History, model: str) -> tuple[float, float]:
    """Returns the largest excess of admissions over the bound in any interval, and that interval's start.

    A request counts toward an interval only if it was both sent and answered within it, so delays cause no excess.
    """
    admitted = [request for request in history.requests if request.model == model and request.status in (200, 504)]
    count_tokens = create_token_counter(history, model)
    ends = sorted(request.received for request in admitted)
    # For each end of an interval: the requests within it, less the tokens up to that end.
    excesses = SuffixSums([-count_tokens(end) for end in ends])
    first_index = len(ends)
    worst = (-float(MODELS[model].burst), 0.0)
    for request in sorted(admitted, key=lambda request: -request.sent):
        index = bisect.bisect_left(ends, request.received)
        excesses.increment_from(index)
        first_index = min(first_index, index)
        excess = excesses.find_max_from(first_index) + count_tokens(request.sent)
        worst = max(worst, (excess - MODELS[model].burst, request.sent))
    return worst


def check_quotas(history: History) -> Verdict:
    """P3: the quota bound."""
    excesses = {name: find_quota_excess(history, name) for name in MODELS if name != "critical"}
    violations = [
        f"{name}: {excess:.2f} too many from {at:.1f}" for name, (excess, at) in excesses.items() if excess > 0
    ]
    return f"closest to the bound {-max(excess for excess, _ in excesses.values()):.2f} requests", violations


def check_refusals(history: History) -> Verdict:
    """P3: requests over the quota are refused at once."""
    refusals = [r for r in select_requests(history, "surge", "bulk") if r.reason == "QUOTA_EXCEEDED"]
    p99 = compute_percentile((request.received - request.sent for request in refusals), 0.99)
    summary = f"{len(refusals)} refusals, p99 {p99 * 1000:.0f} ms"
    return summary, [summary] if p99 > CLIENT_DELAY_SECONDS else []


def check_durability(history: History) -> Verdict:
    """P4: no read misses a change that was acknowledged, or read, before it began."""
    known = [(sample.end, sample.values) for sample in history.pool_samples]
    for change in history.changes:
        marker = int(change.value) if change.kind == "marker" else 0
        known.append((change.acknowledged, {"revision": change.revision, "marker": marker}))
    known.sort(key=lambda entry: entry[0], reverse=True)
    floors = {"revision": 0, "marker": 0}
    violations = []
    for sample in sorted(history.pool_samples, key=lambda sample: sample.start):
        while known and known[-1][0] < sample.start:
            floors = {key: max(floors[key], value) for key, value in known.pop()[1].items()}
        if any(sample.values[key] < floor for key, floor in floors.items()):
            violations.append(f"stale read, expected at least {floors}: {sample}")
    return f"{len(history.changes)} changes, {len(history.pool_samples)} reads", violations


def check_propagation(history: History) -> Verdict:
    """P4: a worker that has reached a controller or a gateway for 5 s has every change older than that."""
    violations = []
    worst_lag = 0.0
    changes = sorted(history.changes, key=lambda change: change.revision)
    first_times = list(itertools.accumulate((change.acknowledged for change in reversed(changes)), min))[::-1]
    for sample in history.worker_samples:
        index = bisect.bisect_right(changes, sample.values["revision"], key=lambda change: change.revision)
        missing = first_times[index : index + 1]
        faults = history.find_faults(sample.source, 0, sample.end)
        recoveries = [f.end for f in faults if f.subject == sample.source and f.kind != "cut-controllers"]
        lag = sample.start - max([min(missing, default=sample.start), *recoveries])
        worst_lag = max(worst_lag, lag)
        if lag > PROPAGATION_SECONDS:
            violations.append(f"{lag:.1f} s behind: {sample}")
    return f"{len(history.worker_samples)} samples, longest lag {worst_lag:.2f} s", violations


def check_revocations(history: History) -> Verdict:
    """P5: a digest gives no result between a revocation's acknowledgement and its next approval."""
    results = [r for r in history.requests if r.model == "versioned" and r.status == 200]
    revocations = [change for change in history.changes if change.kind == "revoke"]
    violations = []
    for revocation in revocations:
        approvals = (c.start for c in history.changes if c.kind == "approve" and c.value == revocation.value)
        end = min((start for start in approvals if start > revocation.start), default=float("inf"))
        violations += [
            f"revoked digest: {request}"
            for request in results
            if revocation.acknowledged < request.sent and request.received < end and revocation.value in request.body
        ]
    return f"{len(revocations)} revocations, {len(results)} results", violations


def check_reserves(history: History) -> Verdict:
    """P6: a reserve lacks at most one ready replica for each worker with a fault in the last 10 s."""
    violations = []
    sample_count = 0
    for sample in history.replica_samples:
        if history.find_faults("controller", sample.start - 3, sample.end):
            continue  # A new leader has not heard from every worker yet.
        sample_count += 1
        faulty_workers = {fault.subject for fault in history.find_faults("worker", sample.start - 10, sample.end)}
        # After a reset of its link, the status lists a worker as live again only with its first report.
        faulty_workers |= {
            p.subject for p in history.phases if p.kind == "reset" and p.overlaps(sample.start, sample.end)
        }
        is_revoking = any(c.kind == "revoke" and c.start < sample.end < c.acknowledged + 10 for c in history.changes)
        for name, reserved_count in history.reserved_replicas.items():
            ready_count = sum(key.startswith(f"{name} ") for key in sample.values)
            if ready_count + len(faulty_workers) < reserved_count and not (name == "versioned" and is_revoking):
                violations.append(f"{name} has {ready_count} ready replicas at {sample.start:.1f}")
    return f"{sample_count} samples", violations


def check_availability(history: History) -> Verdict:
    """P7: gateways without a fault answer 99% of the reserved models' requests, and keep their lease."""
    summaries, violations = [], []
    for phase in AVAILABLE_PHASES:
        requests = select_requests(history, phase, "critical") + select_requests(history, phase, "versioned")
        reasons = count_reasons(requests)
        summaries.append(f"{phase} {reasons}")
        if not requests or reasons.get("RESULT", 0) < 0.99 * len(requests) or "POLICY_STALE" in reasons:
            violations.append(summaries[-1])
    return "; ".join(summaries), violations


def check_outage(history: History) -> Verdict:
    """P7 on a machine of any speed: without controllers and the store, gateways keep their lease and give results."""
    requests = select_requests(history, "outage", "critical")
    reasons = count_reasons(requests)
    results = count_reasons(requests[-len(requests) // 10 :])
    return str(reasons), [str(reasons)] if "POLICY_STALE" in reasons or "RESULT" not in results else []


def check_readiness(history: History) -> Verdict:
    """A gateway without a fault stays ready, also in an overload, and answers /v2/health/preferred."""
    phases = [phase for phase in history.phases if phase.kind in ("steady", "surge", *AVAILABLE_PHASES)]
    samples = [
        sample
        for sample in history.gateway_samples
        if any(phase.overlaps(sample.start, sample.start) for phase in phases)
        and not history.find_faults(sample.source, sample.start - 1, sample.end)
    ]
    violations = [
        f"unexpected status: {sample}"
        for sample in samples
        if sample.values["ready"] != 200 or sample.values["preferred"] not in (200, 503)
    ]
    return f"{len(samples)} samples", violations if samples else ["no samples"]


def is_ejected(sample: Sample) -> bool:
    return sample.values == {"ready": 200, "preferred": 503}


def check_preference(history: History) -> Verdict:
    """At most a quarter of the gateways, or one of three, stay ejected. One that stays unready is not preferred."""
    samples = history.gateway_samples
    gateways = {sample.source for sample in samples}
    ejected_samples = list(filter(is_ejected, samples))
    violations = []
    for first in ejected_samples:
        window = [sample for sample in samples if first.start <= sample.start <= first.start + EJECTION_OVERLAP_SECONDS]
        ejected = {sample.source for sample in window} - {sample.source for sample in window if not is_ejected(sample)}
        if len(ejected) > max(1, len(gateways) // 4):
            violations.append(f"{sorted(ejected)} of {len(gateways)} gateways are ejected from {first.start:.1f}")
    for gateway in sorted(gateways):
        violations += [
            f"preferred while not ready: {sample}"
            for sample, following in itertools.pairwise(sample for sample in samples if sample.source == gateway)
            if sample.values == {"ready": 503, "preferred": 200} and following.values["ready"] == 503
        ]
    statuses = dict(Counter(f"{sample.values['ready']}/{sample.values['preferred']}" for sample in samples))
    return f"samples by status of ready/preferred: {statuses}", violations


def check_failover(history: History) -> Verdict:
    """A gateway that has just recovered serves a critical request, or refuses it so that the client fails over."""
    requests = [
        request
        for fault in history.faults
        if fault.subject.startswith("gateway") and fault.kind != "cut-controllers"
        for request in history.requests
        if request.gateway == fault.subject and request.model == "critical" and fault.end < request.sent < fault.end + 2
    ]
    violations = [f"429 after a recovery: {request}" for request in requests if request.status == 429]
    return str(count_reasons(requests)), violations


def check_quota_loans(history: History) -> Verdict:
    """A model well below its quota loses nothing on the other gateways from a gateway's fault until 2 s after it."""
    requests = [
        request
        for request in history.requests
        if request.model in ("versioned", "light")
        and has_healthy_gateway(history, request)
        and history.find_faults("gateway", request.sent - 2, request.received)
    ]
    violations = [f"refused: {request}" for request in requests if request.reason == "QUOTA_EXCEEDED"]
    return str(count_reasons(requests)), violations if requests else ["no requests"]


def check_flood(history: History) -> Verdict:
    """P2 and P3 in a flood: its first second is refused at once, and the critical model keeps its deadline."""
    start = next((phase.start for phase in history.phases if phase.kind == "flood"), 0)
    refusals = [r for r in select_requests(history, "flood", "limited") if r.reason == "QUOTA_EXCEEDED"]
    delays = [request.received - request.sent for request in refusals if request.sent < start + 1]
    refusal_p99 = compute_percentile(delays, 0.99)
    critical_p99 = compute_result_p99(select_requests(history, "flood", "critical"))
    summary = (
        f"{len(refusals)} refusals, {len(delays)} in the first second with p99 {refusal_p99 * 1000:.0f} ms; "
        f"critical p99 {critical_p99 * 1000:.0f} ms"
    )
    passed = len(delays) >= MIN_FLOOD_RATE and refusal_p99 <= CLIENT_DELAY_SECONDS and critical_p99 <= 0.18
    return summary, [] if passed else [summary]


def check_leader_loss(history: History) -> Verdict:
    """A reset link or a fault of the leader loses no worker, moves no reserve, and makes no critical request late."""
    samples = history.placement_samples
    requests = select_requests(history, "leader", "critical")
    late = [request for request in requests if request.status != 200 or request.received - request.sent > 0.18]
    violations = [f"needless placement: {sample}" for sample in samples if any(sample.values.values())]
    violations += [f"late: {request}" for request in late]
    summary = f"{len(samples)} faults, critical p99 {compute_result_p99(requests) * 1000:.0f} ms of {len(requests)}"
    return summary, violations if samples else ["no samples"]


def check_warm_up(history: History) -> Verdict:
    """The warm-up listens only on loopback, closes its listeners in time, and never shows on the gateway's ports."""
    violations = []
    finished_count, longest_seconds = 0, 0.0
    for sample in history.warm_up_samples:
        faults = history.find_faults(sample.source, 0, sample.end)
        ready_times = [fault.end for fault in faults if fault.kind in ("kill", "terminate", "empty-disk")]
        ready_seconds = sample.start - max(ready_times, default=history.warm_up_samples[0].start)
        is_paused = any(fault.kind == "pause" and fault.end > sample.start - 2 for fault in faults)
        is_finished = ready_seconds > WARM_UP_SECONDS and not is_paused
        finished_count += is_finished
        values = sample.values
        if values["loopback_listeners"]:
            longest_seconds = max(longest_seconds, ready_seconds)
        # A gateway has a REST, a gRPC and a link port.
        is_exposed = values["other_listeners"] > 3 or values["metrics"] or values["model_status"] == 200
        if is_exposed or (is_finished and values["loopback_listeners"]):
            violations.append(f"{ready_seconds:.0f} s after readiness: {sample}")
    summary = f"listeners until {longest_seconds:.0f} s after readiness; {finished_count} samples after the limit"
    return summary, violations if finished_count else ["no samples"]


def check_recovery(history: History) -> Verdict:
    """Reports the time from each outage to the next acknowledged change. The scenario fails if one takes over 90 s."""
    seconds: dict[str, list[float]] = {}
    for sample in history.recovery_samples:
        seconds.setdefault(sample.source, []).append(sample.end - sample.start)
    summaries = [
        f"{description}: {len(times)} times, median {compute_percentile(times, 0.5):.1f} s, at most {max(times):.1f} s"
        for description, times in sorted(seconds.items())
    ]
    disks = Counter(f"{up.subject.split('-')[0]} {up.kind}" for up in history.power_ups)
    return f"{'; '.join(summaries)}; disks {dict(sorted(disks.items()))}", [] if seconds else ["no samples"]


def check_scenario(history: History) -> Verdict:
    return "every node recovers, every change is acknowledged, and stored data is complete", history.errors


Check = Callable[[History], Verdict]
# These have no limit below a second, so they also hold on a machine with too few CPUs.
SAFETY_CHECKS: dict[str, Check] = {
    "scenario": check_scenario,
    "P1 replies": check_replies,
    "P3 quotas": check_quotas,
    "P4 durability": check_durability,
    "P4 propagation": check_propagation,
    "P5 revocations": check_revocations,
    "P6 reserves": check_reserves,
}
OUTAGE_CHECKS = SAFETY_CHECKS | {"recovery": check_recovery}
SHORT_CHECKS = OUTAGE_CHECKS | {"P7 outage": check_outage}
# These apply to any sequence of faults. The others need the phases of Scenario.run_phases.
GENERAL_CHECKS = SAFETY_CHECKS | {
    "P1 deadlines": check_deadlines,
    "P3 refusals": check_refusals,
    "failover": check_failover,
}
ALL_CHECKS = GENERAL_CHECKS | {
    "P2 latency": check_latency,
    "P7 availability": check_availability,
    "quota loans": check_quota_loans,
    "readiness": check_readiness,
    "preference": check_preference,
    "flood": check_flood,
    "leader loss": check_leader_loss,
    "warm-up": check_warm_up,
}


def report_verdicts(history: History, checks: dict[str, Check]) -> bool:
    """Prints the verdict of each of checks, and returns whether all pass."""
    delay = compute_percentile((request.sent - request.scheduled for request in history.requests), 0.99)
    print(f"commit {history.commit}, faults {dict(Counter(fault.kind for fault in history.faults))}")
    print(f"load average up to {max(history.load_averages):.0f}, p99 delay of the load generator {delay * 1000:.0f} ms")
    verdicts = {name: check(history) for name, check in sorted(checks.items())}
    for name, (summary, violations) in verdicts.items():
        print(f"{f'FAIL ({len(violations)})' if violations else 'PASS'} {name}: {summary}")
        for violation in violations[:5]:
            print(f"    {violation}")
    return not any(violations for _, violations in verdicts.values())
