import { fetchJson } from "./api.js";
import { createPriorityBadge, findMainReason, isSlow, sumFailures } from "./diagnosis.js";
import {
  createBadge, createElement, createModelLink, createNote, createSearchInput, createTable,
  formatCount, formatMillis, formatNumber, formatRate, updateChildren,
} from "./dom.js";

const COLUMNS = [
  ["Model", (model) => [createModelLink(model.name), createPriorityBadge(model)]],
  ["Offered", (model) => formatRate(model.recent.offered_rate), "number"],
  ["Quota", (model) => formatRate(model.quota_rate), "number"],
  ["p50", (model) => formatMillis(model.recent.p50_millis), "number"],
  ["p99", (model) => createElement(isSlow(model) ? "span.warning" : "span", formatMillis(model.recent.p99_millis)), "number"],
  ["Deadline", (model) => formatMillis(model.deadline_millis), "number"],
  ["No result", (model) => formatRate(sumFailures(model.recent)), "number"],
  ["Main reason", (model) => findMainReason(model.recent) && createBadge(findMainReason(model.recent), "warning")],
];

export function createModelsPage(parameters, refreshPage) {
  const search = createSearchInput("Search by name", parameters.get("search") ?? "", refreshPage);
  const list = createElement("section.card");
  return {
    elements: [createElement("h1", "Models", search), list],
    fetchData: () => fetchJson(["traffic"], { search: search.value.trim() }),
    showData({ models, model_count: modelCount }) {
      updateChildren(
        list,
        createNote(`${formatNumber(models.length)} of ${formatCount(modelCount, "model")}, over the last 5 seconds. Critical models come first, then those with the most failures, then the busiest.`),
        createTable(COLUMNS, models, "No model matches."),
      );
    },
  };
}
