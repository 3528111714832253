import { fetchJson, formatQuery } from "./api.js";
import { ChartGrid, createFailureEntry, createLatencyEntry, createRequestEntry } from "./charts.js";
import { createPriorityBadge, diagnoseModel, sumFailures } from "./diagnosis.js";
import {
  createBadge, createCard, createElement, createFigure, createLink, createNote, createTable, createWorkerLink,
  formatCode, formatDigest, formatMillis, formatNumber, formatRate, formatTime, updateChildren,
} from "./dom.js";
import { createEventTable } from "./events-page.js";

const TENANT_COUNT = 10;
const EVENT_COUNT = 10;
const LOG_LINE_COUNT = 200;

export function createModelPage(name) {
  const heading = createElement("h1", name);
  const summary = createElement("div");
  const charts = new ChartGrid();
  const [replicas, rollout, tenants, events] = Array.from({ length: 4 }, () => createElement("div.scrolling"));
  const logs = createElement("div");
  return {
    elements: [
      heading, summary, charts.element,
      createElement("div.grid", createCard("Replicas", replicas), createCard("Rollout", rollout), createCard("Heaviest tenants of the last minute", tenants)),
      createCard(["Events", createElement("small", createLink(`events${formatQuery({ model: name })}`, "all"))], events),
      createCard("Logs", logs),
    ],
    fetchData: (rangeSeconds) => Promise.all([
      fetchJson(["traffic", name], { range_seconds: rangeSeconds }),
      fetchJson(["models", name]),
      fetchJson(["events"], { model: name, limit: EVENT_COUNT }),
    ]),
    showData([traffic, details, eventPage], rangeSeconds) {
      const { model, points } = traffic;
      updateChildren(heading, name, createPriorityBadge(model));
      updateChildren(summary, createDiagnosis(model, details), createFigures(model, details));
      charts.update(traffic.time, rangeSeconds, [
        createRequestEntry(points), createLatencyEntry("Latency of results", model, points), createFailureEntry(points),
      ]);
      updateChildren(replicas, createReplicas(traffic.replicas, details));
      updateChildren(rollout, createRollout(details));
      updateChildren(events, createEventTable(eventPage.events));
    },
    // These ask other nodes, so a slow or failed reply must not hold back the rest.
    panels: [
      { element: tenants, createContent: async () => createTenants(await fetchJson(["usage"], { by: "tenant", model: name, window: "minute", limit: TENANT_COUNT })) },
      { element: logs, createContent: async () => createLogs(await fetchJson(["models", name, "logs"], { limit: LOG_LINE_COUNT })) },
    ],
    destroy: () => charts.destroy(),
  };
}

function createDiagnosis(model, details) {
  const { severity, title, cause, remedy } = diagnoseModel(model, details);
  return createElement(
    `section.card.diagnosis.${severity}`,
    createElement("p", createBadge(title, severity), " ", cause),
    remedy && createElement("p", formatCode(remedy)),
  );
}

function createFigures(model, { replicas, traffic }) {
  return createElement(
    "div.figures",
    createFigure(`requests; the quota is ${formatRate(model.quota_rate)}`, formatRate(model.recent.offered_rate)),
    createFigure("without a result", formatRate(sumFailures(model.recent))),
    createFigure(`p99; the deadline is ${formatMillis(model.deadline_millis)}`, formatMillis(model.recent.p99_millis)),
    createFigure(`replicas are ready, ${replicas.loading} loading`, `${replicas.ready} of ${Math.max(replicas.desired, replicas.ready)}`),
    createFigure(`slots are available, ${formatNumber(traffic.required_slots)} required`, formatNumber(traffic.supplied_slots)),
  );
}

function createReplicas(replicas, { reserve, last_failure: failure }) {
  const columns = [
    ["Worker", (replica) => createWorkerLink(replica.worker)],
    ["Zone", (replica) => replica.zone],
    ["Class", (replica) => replica.replica_class],
    ["State", (replica) => createBadge(replica.state, replica.state === "ready" ? "good" : "warning")],
    ["Digest", (replica) => createElement("code", formatDigest(replica.digest))],
  ];
  return [
    failure && createElement("p.bad", `Last error, ${failure.age_seconds} s ago on ${failure.worker}: ${failure.cause}: ${failure.message}`),
    reserve.replicas > 0 && createNote(`Of the reserve, ${reserve.ready_replicas} of ${reserve.replicas} replicas and ${formatNumber(reserve.ready_slots)} of ${formatNumber(reserve.slots)} slots are ready.`),
    createTable(columns, replicas, "The model has no replica."),
  ];
}

function createRollout({ rollout, canary, digests }) {
  const formatRole = ({ digest }) => (digest === rollout.active_digest ? "active" : digest === canary?.digest ? "canary" : "approved");
  const columns = [
    ["Digest", (entry) => [createElement("code", formatDigest(entry.digest)), " ", formatRole(entry)]],
    ["Ready", (entry) => entry.ready, "number"],
    ["Results", (entry) => formatNumber(entry.results), "number"],
    ["Failures", (entry) => formatNumber(entry.failures), "number"],
  ];
  const createPhase = ({ phase, blocked, reason }, prefix) => createElement(
    "p",
    prefix,
    createBadge(blocked ? "blocked" : phase, blocked || ["halted", "failed"].includes(phase) ? "bad" : "neutral"),
    " ",
    reason,
  );
  return [
    createPhase(rollout, "Phase"),
    canary && createPhase(canary, `Canary at ${canary.percent}%`),
    createTable(columns, digests, "No digest is approved."),
  ];
}

function createTenants({ rows }) {
  const columns = [
    ["Tenant", (row) => row.tenant || "(none)"],
    ["Requests", (row) => formatNumber(row.requests), "number"],
    ["Refusals", (row) => formatNumber(row.refusals), "number"],
    ["Slot time", (row) => `${formatNumber(row.slot_seconds)} s`, "number"],
  ];
  return createTable(columns, rows, "No tenant has sent a request.");
}

function createLogs({ lines, unreachable_workers: unreachableIds }) {
  const createLine = (line) => createElement("div", createElement("span.note", `${formatTime(line.time)} ${line.worker} `), line.text);
  return [
    unreachableIds.length > 0 && createNote(`These workers did not answer: ${unreachableIds.join(", ")}`),
    lines.length === 0
      ? createNote("The model's processes have printed nothing.")
      : [createNote("Newest first."), createElement("pre", lines.toReversed().map(createLine))],
  ];
}
