import { fetchJson } from "./api.js";
import {
  createBadge, createElement, createModelLink, createSearchInput, createTable, createWorkerLink, formatTime, updateChildren,
} from "./dom.js";

const ROW_COUNT = 200;
const MAX_CHANGE_COUNT = 20;
const KINDS = ["load", "ready", "eviction", "failure", "pin", "unpin", "ejection", "worker", "rollout"];
const SEVERITIES_BY_KIND = { failure: "bad", ejection: "warning", worker: "warning", ready: "good" };

const EVENT_COLUMNS = [
  ["Time", (event) => formatTime(event.unix_ms)],
  ["Kind", (event) => createBadge(event.kind, SEVERITIES_BY_KIND[event.kind] ?? "neutral")],
  ["Model", (event) => event.model && createModelLink(event.model), "unbroken"],
  ["Worker", (event) => event.worker && createWorkerLink(event.worker), "unbroken"],
  ["Class", (event) => event.class, "unbroken"],
  ["Cause", (event) => event.cause, "unbroken"],
  ["Message", (event) => event.message],
];

const HISTORY_COLUMNS = [
  ["Revision", (entry) => entry.revision, "number"],
  ["Time", (entry) => new Date(entry.time).toLocaleString("sv-SE"), "unbroken"],
  ["Author", (entry) => entry.author, "unbroken"],
  ["Change", (entry) => [
    entry.summary,
    entry.changes.slice(0, MAX_CHANGE_COUNT).map((change) => createElement("div.note", change)),
    entry.changes.length > MAX_CHANGE_COUNT && createElement("div.note", "… modelpool history shows the rest."),
  ]],
];

export const createEventTable = (events) => createTable(EVENT_COLUMNS, events.toReversed(), "This leader has recorded no such event.");

export function createEventsPage(parameters, refreshPage) {
  const model = createSearchInput("Model (whole name)", parameters.get("model") ?? "", refreshPage);
  const worker = createSearchInput("Worker (whole id)", parameters.get("worker") ?? "", refreshPage);
  const kind = createElement("select", new Option("All kinds", ""), KINDS.map((name) => new Option(name)));
  kind.ariaLabel = "Kind";
  kind.addEventListener("change", refreshPage);
  const list = createElement("section.card");
  return {
    elements: [createElement("h1", "Events", model, worker, kind), list],
    fetchData: () => fetchJson(["events"], { model: model.value.trim(), worker: worker.value.trim(), kind: kind.value, limit: ROW_COUNT }),
    showData: ({ events }) => updateChildren(list, createEventTable(events)),
  };
}

export function createHistoryPage() {
  const list = createElement("section.card");
  return {
    elements: [createElement("h1", "History of changes"), list],
    fetchData: () => fetchJson(["history"], { limit: ROW_COUNT }),
    showData: ({ history }) => updateChildren(list, createTable(HISTORY_COLUMNS, history.toReversed(), "Nothing has been changed yet.")),
  };
}
