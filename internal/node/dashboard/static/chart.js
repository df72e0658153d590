import { createElement, getElement } from "./dom.js";

const WINDOW_MS = 120_000;
// The Okabe-Ito palette, which readers with color blindness can distinguish.
const COLORS = ["#0072b2", "#e69f00", "#cc79a7", "#009e73", "#d55e00", "#56b4e9", "#999999"];

/** Draws the commit rate of each rule from the differences of the leader's counters. */
export class CommitChart {
  /** @type {{ epoch: number, time: number, counts: Map<string, number> } | undefined} */
  #previous;
  /** @type {{ start: number, end: number, rates: Map<string, number> }[]} */
  #intervals = [];
  /** A rule's index selects its color. */
  #rules = ["ALL CLUSTER", "MAJORITY CLUSTER", "ASYNC"];

  /** @param {ClusterStatus} status */
  addSample(status) {
    const time = performance.now();
    const previous = this.#previous;
    if (status.leader) {
      const counts = countCommitsByRule(status.scopes);
      if (previous) {
        const rates = new Map();
        for (const [rule, count] of counts) {
          // Counters start at zero in each epoch, and a dropped scope takes its counts with it.
          const previousCount = previous.epoch === status.epoch ? (previous.counts.get(rule) ?? 0) : 0;
          rates.set(rule, (Math.max(count - previousCount, 0) * 1000) / (time - previous.time));
          if (!this.#rules.includes(rule)) this.#rules.push(rule);
        }
        this.#intervals.push({ start: previous.time, end: time, rates });
      }
      this.#previous = { epoch: status.epoch, time, counts };
    }
    this.#intervals = this.#intervals.filter((interval) => interval.end > time - WINDOW_MS);
    this.#renderBars(time);
    this.#renderLegend(status.leader ? this.#intervals.at(-1)?.rates : undefined);
  }

  /** @param {number} now */
  #renderBars(now) {
    const totals = this.#intervals.map(({ rates }) => [...rates.values()].reduce((sum, rate) => sum + rate, 0));
    const maxRate = Math.ceil(Math.max(1, ...totals));
    const bars = this.#intervals.map(({ start, end, rates }) => {
      const bar = createElement("div", "bar");
      bar.style.right = `${((now - end) / WINDOW_MS) * 100}%`;
      bar.style.width = `${((end - start) / WINDOW_MS) * 100}%`;
      for (const rule of this.#rules.filter((rule) => rates.get(rule))) {
        const segment = this.#createColoredElement("segment", rule);
        segment.style.height = `${((rates.get(rule) ?? 0) / maxRate) * 100}%`;
        bar.append(segment);
      }
      return bar;
    });
    getElement("chart").replaceChildren(...bars);
    getElement("scale").textContent = `${maxRate.toLocaleString()}/s`;
  }

  /** @param {Map<string, number>} latestRates */
  #renderLegend(latestRates = new Map()) {
    const drawnRules = this.#rules.filter((rule) => this.#intervals.some(({ rates }) => rates.get(rule)));
    const items = drawnRules.map((rule) => {
      const rate = Math.round(latestRates.get(rule) ?? 0).toLocaleString();
      return createElement("span", "", this.#createColoredElement("swatch", rule), `${rule}: ${rate}/s`);
    });
    getElement("legend").replaceChildren(...items);
  }

  /**
   * @param {string} className
   * @param {string} rule
   */
  #createColoredElement(className, rule) {
    const element = createElement("span", className);
    element.title = rule;
    element.style.background = COLORS[this.#rules.indexOf(rule) % COLORS.length];
    return element;
  }
}

/** @param {ScopeStatus[]} scopes */
function countCommitsByRule(scopes) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const { rule, count } of scopes.flatMap((scope) => scope.commits ?? [])) {
    if (count > 0) counts.set(rule, (counts.get(rule) ?? 0) + count);
  }
  return counts;
}
