import uPlot from "./uPlot.esm.js";
import { createElement, formatMillis, formatNumber, formatRate, formatTime, updateChildren } from "./dom.js";

const COLORS = { blue: "#2f6fde", green: "#1a9560", amber: "#d98a00", red: "#d93a3a", gray: "#808a99", violet: "#9356d6" };
const COLORS_BY_REASON = {
  QUOTA_EXCEEDED: COLORS.violet,
  NO_CAPACITY: COLORS.amber,
  MODEL_LOADING: COLORS.blue,
  DEADLINE: COLORS.red,
  WORKER_LOST: "#0f9fb0",
  MODEL_FAILED: "#d6409f",
};
const HEIGHT_PIXELS = 150;
const MAX_LIMIT_RATIO = 20;
const AXIS = { stroke: COLORS.gray, grid: { stroke: "#808a9926", width: 1 }, ticks: { show: false } };

/** A card with a time series. Its lines may change from one update to the next. */
export class Chart {
  #heading = createElement("h2");
  #container = createElement("div.chart");
  #observer = new ResizeObserver(() => this.#plot?.setSize(this.#getSize()));
  #plot;
  #labels;
  #range;
  #maximum;
  element = createElement("section.card", this.#heading, this.#container);

  constructor() {
    this.#observer.observe(this.#container);
  }

  #getSize() {
    return { width: this.#container.clientWidth, height: HEIGHT_PIXELS };
  }

  /** A line is {label, color, values, dashed, filled}. The time axis is that of the admin API's reply. */
  update(title, time, rangeSeconds, formatValue, lines) {
    updateChildren(this.#heading, title);
    const endSeconds = time.end_unix_ms / 1000;
    const times = lines[0].values.map((_, index) =>
      Math.min(endSeconds, time.start_unix_ms / 1000 + (index + 1) * time.interval_seconds),
    );
    this.#range = [endSeconds - rangeSeconds + time.interval_seconds, endSeconds];
    this.#maximum = computeMaximum(lines);
    const data = [times, ...lines.map((line) => line.values)];
    const labels = lines.map((line) => line.label).join();
    if (labels === this.#labels) {
      this.#plot.setData(data);
      return;
    }
    this.#labels = labels;
    this.#plot?.destroy();
    this.#plot = new uPlot(this.#createOptions(lines, formatValue), data, this.#container);
  }

  #createOptions(lines, formatValue) {
    // Without a cursor, the legend shows the newest point.
    const createLegend = (format) => (plot, value, seriesIndex, index) =>
      format(index == null ? plot.data[seriesIndex].at(-1) : value);
    return {
      ...this.#getSize(),
      padding: [6, 12, 0, 0],
      cursor: { drag: { x: false }, y: false },
      scales: { x: { range: () => this.#range }, y: { range: () => [0, 1.1 * this.#maximum] } },
      axes: [
        { ...AXIS, size: 24, space: 70, incrs: [60, 120, 300, 600, 1200, 1800, 3600], values: "{HH}:{mm}" },
        { ...AXIS, size: 54, space: 24, values: (_, values) => values.map(formatNumber) },
      ],
      series: [
        { label: "at", value: createLegend((seconds) => (seconds == null ? "–" : formatTime(seconds * 1000))) },
        ...lines.map((line) => ({
          label: line.label,
          stroke: line.color,
          fill: line.filled ? `${line.color}22` : undefined,
          dash: line.dashed ? [5, 4] : undefined,
          width: line.dashed ? 1.2 : 1.8,
          // A point between two gaps has no line.
          points: { show: false, size: 4, fill: line.color, filter: listIsolatedIndexes },
          value: createLegend(formatValue),
        })),
      ],
    };
  }

  destroy() {
    this.#observer.disconnect();
    this.#plot?.destroy();
    this.element.remove();
  }
}

/** Leaves out a dashed limit that is so far above the other lines that it would flatten them. */
function computeMaximum(lines) {
  const findMaximum = (selected) => Math.max(0, ...selected.flatMap((line) => line.values));
  const measured = findMaximum(lines.filter((line) => !line.dashed));
  const all = findMaximum(lines);
  return (measured > 0 && all > MAX_LIMIT_RATIO * measured ? measured : all) || 1;
}

function listIsolatedIndexes(plot, seriesIndex) {
  const values = plot.data[seriesIndex];
  return [...values.keys()].filter((index) => values[index] != null && values[index - 1] == null && values[index + 1] == null);
}

/** A grid with one chart for each key. */
export class ChartGrid {
  #chartsByKey = new Map();
  element = createElement("div.grid");

  /** An entry is [key, title, formatValue, lines]. A chart keeps its position for as long as it exists. */
  update(time, rangeSeconds, entries) {
    for (const [key, chart] of this.#chartsByKey) {
      if (!entries.some((entry) => entry[0] === key)) {
        chart.destroy();
        this.#chartsByKey.delete(key);
      }
    }
    for (const [key, title, formatValue, lines] of entries) {
      if (!this.#chartsByKey.has(key)) {
        this.#chartsByKey.set(key, new Chart());
        this.element.append(this.#chartsByKey.get(key).element);
      }
      this.#chartsByKey.get(key).update(title, time, rangeSeconds, formatValue, lines);
    }
  }

  destroy() {
    this.#chartsByKey.forEach((chart) => chart.destroy());
  }
}

const createLine = (label, color, points, read, style = {}) => ({ label, color, values: points.map(read), ...style });

export function createRequestEntry(points) {
  return ["requests", "Requests per second", formatRate, [
    createLine("offered", COLORS.gray, points, (point) => point.offered_rate),
    createLine("results", COLORS.green, points, (point) => point.result_rate, { filled: true }),
  ]];
}

export function createFailureEntry(points) {
  const reasons = [...new Set(points.flatMap((point) => Object.keys(point.failure_rates)))].sort();
  const lines = reasons.map((reason) =>
    createLine(reason, COLORS_BY_REASON[reason] ?? COLORS.gray, points, (point) => point.failure_rates[reason] ?? 0, { filled: true }),
  );
  return ["failures", "Refusals and failures per second", formatRate, lines.length > 0 ? lines : [createLine("none", COLORS.gray, points, () => 0)]];
}

export function createLatencyEntry(title, model, points) {
  return [`latency ${model.name}`, title, formatMillis, [
    createLine("p99", COLORS.blue, points, (point) => point.p99_millis, { filled: true }),
    createLine("p50", COLORS.green, points, (point) => point.p50_millis),
    createLine("in the model", COLORS.gray, points, (point) => point.service_millis),
    createLine("deadline", COLORS.red, points, () => model.deadline_millis, { dashed: true }),
  ]];
}

export function createCapacityEntry(zone, points) {
  return [`zone ${zone}`, zone ? `Slots in ${zone}` : "Slots", formatNumber, [
    createLine("busy", COLORS.blue, points, (point) => point.busy_slots, { filled: true }),
    createLine("reserved", COLORS.amber, points, (point) => point.reserved_slots),
    createLine("live", COLORS.gray, points, (point) => point.live_slots, { dashed: true }),
  ]];
}
