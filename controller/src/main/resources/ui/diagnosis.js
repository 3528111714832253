// Explains what is wrong with a model, and what an operator can do about it.

import { createBadge, formatMillis, formatRate, sumValues } from "./dom.js";

/** From this fraction of the deadline on, a p99 counts as slow. */
const SLOW_FRACTION = 0.8;

/** By the limit of /v1/models/NAME. Text between backticks is a command or a setting, and MODEL is the model's name. */
const REMEDIES_BY_LIMIT = {
  quota: "If the traffic is expected and the pool has room, raise the quota with `modelpool set quota MODEL --rate N`.",
  capacity: "Add workers, lower the quota of another model, or reserve slots with `modelpool set reserve MODEL --slots N`.",
  max_replicas: "Raise `max_replicas` in the model's entry of the pool file.",
  loading: "This ends once the replicas are ready. To have them ready before the next surge, use `modelpool set reserve MODEL --replicas N`.",
  load_failures: "Read the last error and the logs. If a new version causes it, use `modelpool rollout undo MODEL`.",
  no_digest: "Approve an artifact with `modelpool approve MODEL DIGEST`.",
};

/** The reasons that no limit explains: [cause, remedy]. */
const DIAGNOSES_BY_REASON = {
  MODEL_FAILED: ["the model fails on them", "Read the logs. If a new version causes it, use `modelpool rollout undo MODEL`."],
  DEPENDENCY_FAILED: ["a model that this one calls gave no result", "Look for that model under Needs attention on the Pool page."],
  WORKER_LOST: ["their worker has failed", "Look for lost workers on the Workers page. A larger reserve leaves room for retries."],
  DIGEST_REVOKED: ["their version was revoked", "The History page shows who revoked it."],
  POLICY_STALE: ["a gateway has lost contact with the pool", "Find it with `modelpool gateways list`, and check its network."],
  DRAINING: ["a gateway is shutting down", "Callers should use another gateway, as the proxy and the Java client do."],
  BAD_REQUEST: ["the gateway or the model rejects their inputs", "Read the callers' error messages, and check on the History page whether the model has changed."],
  TOO_LARGE: ["they exceed a size limit", "Send smaller requests, or raise `max_request_size`."],
  FORBIDDEN: ["their client key does not allow this model", "Create a key for it with `modelpool keys create NAME --models MODEL`."],
  UNAUTHENTICATED: ["their client key is missing or unknown", "Check the callers' keys against `modelpool keys list`."],
};

const SLOW_MODEL_REMEDY = "More replicas would not help. Raise the model's `deadline`, or make the model or its inputs smaller.";

export const sumFailures = (point) => sumValues(Object.values(point.failure_rates));

export function findMainReason(point) {
  return Object.entries(point.failure_rates).sort((first, second) => second[1] - first[1])[0]?.[0];
}

export const isSlow = (model) => model.recent.p99_millis > SLOW_FRACTION * model.deadline_millis;

export function createPriorityBadge(model) {
  return model.priority !== "standard" && createBadge(model.priority, "neutral");
}

/** Returns {severity, title, cause, remedy} for an entry of /v1/traffic and the same model's /v1/models/NAME. */
export function diagnoseModel(model, details) {
  const [severity, title, cause, remedy = ""] = selectDiagnosis(model, details);
  return { severity, title, cause, remedy: remedy.replace(/\bMODEL\b/g, () => model.name) };
}

function selectDiagnosis(model, details) {
  const { recent } = model;
  const reason = findMainReason(recent);
  const failures = reason && `${formatRate(recent.failure_rates[reason])} of ${formatRate(recent.offered_rate)} get ${reason}`;
  const serviceMillis = details.service_time?.p99_millis ?? details.traffic.service_millis;
  const slowModel = `the model itself takes up to ${formatMillis(serviceMillis)}, and its deadline is ${formatMillis(model.deadline_millis)}`;
  const modelIsSlow = serviceMillis > SLOW_FRACTION * model.deadline_millis;
  if (details.limit === "load_failures" || details.limit === "no_digest") {
    return ["bad", details.limit, [details.explanation, details.last_failure?.message].filter(Boolean).join(": "), REMEDIES_BY_LIMIT[details.limit]];
  }
  if (reason in DIAGNOSES_BY_REASON) {
    return ["bad", reason, `${failures}: ${DIAGNOSES_BY_REASON[reason][0]}`, DIAGNOSES_BY_REASON[reason][1]];
  }
  if (modelIsSlow && (reason === "DEADLINE" || reason === "NO_CAPACITY")) {
    return ["bad", "slow model", `${failures}: ${slowModel}`, SLOW_MODEL_REMEDY];
  }
  const severity = model.priority === "critical" ? "bad" : "warning";
  if (reason === "QUOTA_EXCEEDED") {
    const cause = recent.offered_rate > model.quota_rate ? "" : ", so the cause is a burst or a tenant's own quota";
    return [severity, "quota", `${failures}: the model's quota is ${formatRate(model.quota_rate)}${cause}`, REMEDIES_BY_LIMIT.quota];
  }
  if (details.limit !== "none") {
    // The explanation begins with a rate of its own, which is measured over another period.
    const cause = reason ? details.explanation.replace(/^[\d.]+ requests\/s get no result; /, `${failures}: `) : details.explanation;
    return [details.limit === "capacity" ? "bad" : severity, details.limit, cause, REMEDIES_BY_LIMIT[details.limit]];
  }
  if (details.rollout.blocked || ["halted", "failed"].includes(details.rollout.phase)) {
    const phase = details.rollout.blocked ? "blocked" : details.rollout.phase;
    return ["warning", `rollout ${phase}`, details.rollout.reason, "`modelpool rollout status MODEL` shows the details, and `modelpool rollout undo MODEL` returns to the previous version."];
  }
  if (details.reserve.ready_replicas < details.reserve.replicas) {
    const cause = `${details.reserve.ready_replicas} of the ${details.reserve.replicas} reserved replicas are ready, and ${details.replicas.loading} are loading`;
    return ["warning", "reserve incomplete", cause, "If none is loading, bring lost workers back or add workers."];
  }
  if (reason) {
    return ["warning", reason, `in the last 5 s, ${failures}`];
  }
  if (isSlow(model)) {
    return modelIsSlow
      ? ["warning", "slow model", slowModel, SLOW_MODEL_REMEDY]
      : ["warning", "slow", `the p99 is ${formatMillis(recent.p99_millis)}, of which the model takes up to ${formatMillis(serviceMillis)}; the rest is spent waiting for a slot or a load`, REMEDIES_BY_LIMIT.capacity];
  }
  return ["good", "healthy", details.explanation];
}
