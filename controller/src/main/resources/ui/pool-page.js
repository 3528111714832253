import { fetchJson } from "./api.js";
import { ChartGrid, createCapacityEntry, createFailureEntry, createLatencyEntry, createRequestEntry } from "./charts.js";
import { createPriorityBadge, diagnoseModel, isSlow, sumFailures } from "./diagnosis.js";
import {
  createBadge, createCard, createElement, createFigure, createLink, createModelLink, createNote, createTable,
  formatCode, formatCount, formatNumber, formatRate, formatTime, updateChildren,
} from "./dom.js";

export function createPoolPage() {
  const figures = createElement("div.figures");
  const problems = createElement("div");
  const trafficCharts = new ChartGrid();
  const criticalHeading = createElement("h1");
  const capacityHeading = createElement("h1");
  const criticalCharts = new ChartGrid();
  const capacityCharts = new ChartGrid();
  const footer = createNote();
  return {
    elements: [
      figures, problems, trafficCharts.element, criticalHeading, criticalCharts.element,
      capacityHeading, capacityCharts.element, footer,
    ],
    fetchData: (rangeSeconds) => fetchJson(["overview"], { range_seconds: rangeSeconds }),
    showData(overview, rangeSeconds) {
      const { traffic } = overview;
      updateChildren(figures, createFigures(overview));
      updateChildren(problems, createProblems(overview));
      trafficCharts.update(traffic.time, rangeSeconds, [createRequestEntry(traffic.points), createFailureEntry(traffic.points)]);
      const shownCount = traffic.critical_models.length;
      criticalHeading.hidden = shownCount === 0;
      updateChildren(
        criticalHeading,
        "Latency of critical models",
        shownCount < traffic.critical_count && createElement("small", createLink("models", `${shownCount} of ${traffic.critical_count}`)),
      );
      criticalCharts.update(traffic.time, rangeSeconds, traffic.critical_models.map(({ model, points }) =>
        createLatencyEntry([createModelLink(model.name), createHealthBadge(model)], model, points)));
      updateChildren(capacityHeading, "Capacity");
      capacityCharts.update(traffic.time, rangeSeconds, Object.entries(traffic.capacity_by_zone).map((entry) => createCapacityEntry(...entry)));
      updateChildren(footer, `The leader is ${overview.leader}, at revision ${overview.revision}. The charts begin at ${formatTime(traffic.time.start_unix_ms)}; a new leader starts them again.`);
    },
    destroy: () => [trafficCharts, criticalCharts, capacityCharts].forEach((grid) => grid.destroy()),
  };
}

function createHealthBadge(model) {
  if (sumFailures(model.recent) > 0) {
    return createBadge(`${formatRate(sumFailures(model.recent))} without a result`, "bad");
  }
  if (model.recent.p99_millis == null) {
    return createBadge("idle", "neutral");
  }
  return createBadge(`p99 at ${Math.round((100 * model.recent.p99_millis) / model.deadline_millis)}% of the deadline`, isSlow(model) ? "warning" : "good");
}

function createFigures({ traffic, workers_by_state: workersByState, model_count: modelCount }) {
  const { busy_slots: busySlots, live_slots: liveSlots } = traffic.recent_capacity;
  const otherWorkers = Object.entries(workersByState).filter(([state, count]) => state !== "live" && count > 0);
  const failureRate = sumFailures(traffic.recent);
  return [
    createFigure("requests", formatRate(traffic.recent.offered_rate)),
    createFigure("without a result", formatRate(failureRate), failureRate > 0 ? "warning" : "neutral"),
    createFigure("slots are busy", `${formatNumber(busySlots)} of ${formatNumber(liveSlots)}`),
    createLink("workers", createFigure(
      ["live workers", ...otherWorkers.map(([state, count]) => `${formatNumber(count)} ${state}`)].join(", "),
      formatNumber(workersByState.live),
      otherWorkers.some(([state]) => state !== "cordoned") ? "bad" : "neutral",
    )),
    createLink("models", createFigure("models", formatNumber(modelCount))),
  ];
}

function createProblems({ traffic, problem_details: details }) {
  const rows = traffic.problems.models.flatMap((model) =>
    details.filter((entry) => entry.name === model.name).map((entry) => ({ model, ...diagnoseModel(model, entry) })));
  const columns = [
    ["Model", (row) => [createModelLink(row.model.name), createPriorityBadge(row.model)], "unbroken"],
    ["No result", (row) => formatRate(sumFailures(row.model.recent)), "number"],
    ["Problem", (row) => createBadge(row.title, row.severity)],
    ["Cause and remedy", (row) => [row.cause, createNote(formatCode(row.remedy))]],
  ];
  const omittedCount = traffic.problems.model_count - rows.length;
  return createCard(
    "Needs attention",
    createTable(columns, rows, "Every request of the last 5 seconds got a result, and all reserves are complete."),
    omittedCount > 0 && createNote(createLink("models", `and ${formatCount(omittedCount, "more model")}`)),
  );
}
