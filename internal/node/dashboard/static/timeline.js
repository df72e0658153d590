const RETENTION_MS = 3_600_000;
// Consecutive samples of one leader meet within MIN_GAP_MS. The rate of a sample shorter than that would be noise.
const MIN_GAP_MS = 300;
// A sample reaches another node within two intervals of 2 s.
const MAX_CURRENT_AGE_MS = 7000;
// A node keeps fewer events than this.
const MAX_EVENT_COUNT = 20_000;

/** The page's copy of the history. */
export class Timeline {
  cursor = "";
  /** @type {Sample[]} Oldest first, as are the events. */
  samples = [];
  /** @type {ClusterEvent[]} */
  events = [];
  /** @type {ClusterEvent[]} */
  outages = [];
  #clockOffset = 0;

  /** @param {HistoryPage} page */
  addPage(page) {
    this.cursor = page.cursor;
    this.#clockOffset = page.unix_ms - Date.now();
    const samples = page.complete ? page.samples : [...this.samples, ...page.samples];
    this.samples = sortByTime(samples.filter((sample) => sample.duration_ms >= MIN_GAP_MS && sample.unix_ms > page.unix_ms - RETENTION_MS));
    // Several nodes may report one event.
    const reports = Map.groupBy(sortByTime(page.complete ? page.events : [...this.events, ...page.events]), (event) => event.id);
    this.events = [...reports.values()].map(([earliest]) => earliest).slice(-MAX_EVENT_COUNT);
    this.outages = page.outages;
  }

  /** Returns the events and the outages, oldest first. */
  listEntries() {
    return sortByTime([...this.events, ...this.outages]);
  }

  /**
   * Returns the end of an outage, which is the present while it lasts, or the time of another event.
   * @param {ClusterEvent} event
   */
  getEndMillis(event) {
    return event.ongoing ? this.getTime() : (event.end_unix_ms ?? event.unix_ms);
  }

  /** Returns the cluster's time in Unix milliseconds, since the browser's clock may be wrong. */
  getTime() {
    return Date.now() + this.#clockOffset;
  }

  /** Returns undefined unless the newest sample still describes the present. */
  getCurrentSample() {
    const newest = this.samples.at(-1);
    return newest && this.getTime() - newest.unix_ms <= MAX_CURRENT_AGE_MS ? newest : undefined;
  }

  /** Returns ascending times in Unix seconds, each with its sample, or with null where nothing is known. */
  listPoints() {
    /** @type {{ time: number, sample: Sample | null }[]} */
    const points = [];
    let previousEnd = -Infinity;
    const addPoint = (/** @type {number} */ millis, /** @type {Sample | null} */ sample) => points.push({ time: millis / 1000, sample });
    for (const sample of this.samples) {
      const start = sample.unix_ms - sample.duration_ms;
      if (start - previousEnd > MIN_GAP_MS) {
        if (points.length > 0) addPoint((previousEnd + start) / 2, null);
        addPoint(start, sample);
      }
      if (sample.unix_ms > previousEnd) addPoint(sample.unix_ms, sample);
      previousEnd = sample.unix_ms;
    }
    if (!this.getCurrentSample()) addPoint(Math.max(this.getTime(), previousEnd + 1), null);
    return points;
  }
}

/**
 * @template {{ unix_ms: number }} T
 * @param {T[]} items
 */
function sortByTime(items) {
  return items.toSorted((first, second) => first.unix_ms - second.unix_ms);
}

/**
 * Looks up a name that users have chosen, and that may so be "constructor".
 * @template T
 * @param {Record<string, T> | undefined} values
 * @param {string} name
 */
export function findEntry(values, name) {
  return values && Object.hasOwn(values, name) ? values[name] : undefined;
}

/**
 * Returns null if the sample, which has only the busiest scopes and tables, may have omitted the named one.
 * @param {Sample} sample
 * @param {"scopes" | "tables"} kind
 * @param {string} name
 * @returns {WriteStats | null}
 */
export function findStats(sample, kind, name) {
  const maxEntryCount = 24;
  return findEntry(sample[kind], name) ?? (Object.keys(sample[kind] ?? {}).length < maxEntryCount ? { count: 0 } : null);
}

/**
 * @param {Sample} sample
 * @param {number} count
 */
export function computeRate(sample, count) {
  return (count * 1000) / sample.duration_ms;
}

/** @param {WriteStats} stats */
export function computeStrictShare(stats) {
  return stats.count > 0 ? 1 - (stats.degraded_count ?? 0) / stats.count : null;
}
