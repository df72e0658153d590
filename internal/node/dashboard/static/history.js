import { Chart, COLORS, getColor } from "./chart.js";
import { createElement, createTable, createText, getElement, getSelect, updateChildren, updateOptions } from "./dom.js";
import { formatMillis, formatNumber, formatShare, formatTime } from "./format.js";
import { computeRate, computeStrictShare, findEntry, findStats } from "./timeline.js";

const EVENT_PAGE_LENGTH = 200;
const MIN_RANGE_SECONDS = 60;
const MARKED_KINDS = ["leader", "fence", "loss"];
/** @type {Record<string, string>} */
const EVENT_SEVERITIES = { degrade: "warning", restore: "good", node: "warning", outage: "bad", fence: "bad", loss: "bad" };

/** Draws the time charts and the event log. */
export class HistoryView {
  #timeline;
  #charts;
  /** @type {[number, number] | undefined} */
  #zoomRange;
  #maxEventRowCount = EVENT_PAGE_LENGTH;
  /** A rule's index selects its color. */
  #rules = ["ALL CLUSTER", "MAJORITY CLUSTER", "ASYNC"];

  /** @param {import("./timeline.js").Timeline} timeline */
  constructor(timeline) {
    this.#timeline = timeline;
    const options = { formatX: (/** @type {number} */ seconds) => formatTime(seconds * 1000), onZoom: this.#setZoom.bind(this) };
    this.#charts = {
      rate: new Chart("rate-chart", { ...options, formatY: formatNumber }),
      latency: new Chart("latency-chart", { ...options, formatY: formatMillis }),
      share: new Chart("share-chart", { ...options, formatY: formatShare, maxY: 1.02 }),
      lag: new Chart("lag-chart", { ...options, formatY: formatMillis }),
    };
    getElement("range").addEventListener("change", () => this.#setZoom(undefined));
    getElement("reset-zoom").addEventListener("click", () => this.#setZoom(undefined));
    getElement("subject").addEventListener("change", () => this.render());
    getElement("event-kind").addEventListener("change", () => this.render());
    getElement("more-events").addEventListener("click", () => {
      this.#maxEventRowCount += EVENT_PAGE_LENGTH;
      this.render();
    });
  }

  render() {
    const { samples } = this.#timeline;
    const subjects = new Map([["", "All writes"]]);
    for (const name of listNames(samples, "scopes")) subjects.set(`scopes:${name}`, `Scope ${name}`);
    for (const name of listNames(samples, "tables")) subjects.set(`tables:${name}`, `Table ${name}`);
    updateOptions(getSelect("subject"), subjects);
    const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
    updateChildren(getElement("history-note"), `Times in ${zone}. Drag to zoom, or use the keys ←, → and +. Red is an outage, and a gap has no data.`);
    this.#renderCharts();
    this.#renderEvents();
  }

  /** @param {[number, number] | undefined} range */
  #setZoom(range) {
    this.#zoomRange = range;
    getElement("reset-zoom").hidden = !range;
    this.render();
  }

  /** @returns {[number, number]} */
  #getRange() {
    const now = this.#timeline.getTime() / 1000;
    const firstTime = (this.#timeline.samples[0]?.unix_ms ?? Infinity) / 1000;
    const start = Math.max(now - Number(getSelect("range").value) * 60, firstTime);
    return this.#zoomRange ?? [Math.min(start, now - MIN_RANGE_SECONDS), now];
  }

  #renderCharts() {
    const { samples, events, outages } = this.#timeline;
    const points = this.#timeline.listPoints();
    /** @type {(label: string, index: number, getValue: (sample: Sample) => number | null | undefined) => Line} */
    const createLine = (label, index, getValue) => ({
      label, color: getColor(index), values: points.map(({ sample }) => (sample && getValue(sample)) ?? null),
    });
    const [kind, name] = getSelect("subject").value.split(":");
    /** @type {(label: string, index: number, getValue: (stats: WriteStats, sample: Sample) => number | null | undefined) => Line} */
    const createSubjectLine = (label, index, getValue) =>
      createLine(label, index, (sample) => {
        const stats = kind === "scopes" || kind === "tables" ? findStats(sample, kind, name) : sample.total;
        return stats && getValue(stats, sample);
      });
    const createRuleLine = (/** @type {string} */ rule) => {
      if (!this.#rules.includes(rule)) this.#rules.push(rule);
      return createLine(rule, this.#rules.indexOf(rule), (sample) => computeRate(sample, findEntry(sample.rules, rule) ?? 0));
    };
    const ruleLines = kind ? [] : listBusiestRules(samples).map(createRuleLine);
    const stepLines = [
      createSubjectLine("First step", 0, (stats, sample) => computeRate(sample, stats.count - (stats.degraded_count ?? 0))),
      createSubjectLine("Degraded", 1, (stats, sample) => computeRate(sample, stats.degraded_count ?? 0)),
    ];
    const markers = [
      ...events.filter((event) => MARKED_KINDS.includes(event.kind)).map((event) => ({ x: event.unix_ms / 1000, label: "" })),
      ...outages.map((outage) => ({ x: outage.unix_ms / 1000, endX: this.#timeline.getEndMillis(outage) / 1000, label: "" })),
    ];
    const drawLines = (/** @type {Chart} */ chart, /** @type {Line[]} */ lines) =>
      chart.setData(this.#getRange(), points.map((point) => point.time), lines, markers);
    drawLines(this.#charts.rate, ruleLines.length > 0 ? ruleLines : stepLines);
    drawLines(this.#charts.latency, [createSubjectLine("p50", 0, (stats) => stats.p50_ms), createSubjectLine("p99", 4, (stats) => stats.p99_ms)]);
    drawLines(this.#charts.share, [createSubjectLine("First step", 3, computeStrictShare)]);
    drawLines(this.#charts.lag, listNames(samples, "lag_ms").map((node, index) => createLine(node, index, (sample) => findEntry(sample.lag_ms, node))));
  }

  #renderEvents() {
    const kinds = getSelect("event-kind").value;
    const [start, end] = this.#zoomRange ?? [-Infinity, Infinity];
    const selected = this.#timeline.listEntries().filter(
      (event) => (!kinds || kinds.split(" ").includes(event.kind)) && this.#timeline.getEndMillis(event) >= start * 1000 && event.unix_ms <= end * 1000,
    );
    const events = selected.slice(-this.#maxEventRowCount).reverse();
    const isTruncated = events.length < selected.length;
    updateChildren(getElement("event-count"), isTruncated ? `The newest ${events.length.toLocaleString()} of ${selected.length.toLocaleString()}` : "");
    getElement("more-events").hidden = !isTruncated;
    const rows = events.map((event) => [
      createEventTime(event), createElement("span", event.recovery ? "good" : (EVENT_SEVERITIES[event.kind] ?? ""), event.kind), createText(event.message),
    ]);
    const emptyText = this.#zoomRange ? "None in the zoomed range." : "None.";
    updateChildren(getElement("events"), createTable(["Time", "Kind", "Event"], rows, { keys: events.map((event) => event.id), emptyText }));
  }
}

/** @param {ClusterEvent} event */
function createEventTime(event) {
  const time = createElement("span", "", formatTime(event.unix_ms));
  if (event.ongoing) time.append(createElement("div", "bad", "ongoing"));
  else if (event.end_unix_ms) time.append(createElement("div", "muted", `to ${formatTime(event.end_unix_ms)}`));
  return time;
}

/**
 * @param {Sample[]} samples
 * @param {"scopes" | "tables" | "lag_ms"} field
 */
export function listNames(samples, field) {
  return [...new Set(samples.flatMap((sample) => Object.keys(sample[field] ?? {})))].sort();
}

/**
 * Returns at most one rule for each color, in alphabetical order.
 * @param {Sample[]} samples
 */
function listBusiestRules(samples) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const [rule, count] of samples.flatMap((sample) => Object.entries(sample.rules ?? {}))) counts.set(rule, (counts.get(rule) ?? 0) + count);
  return [...counts].sort((first, second) => second[1] - first[1]).slice(0, COLORS.length).map(([rule]) => rule).sort();
}
