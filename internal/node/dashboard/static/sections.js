import { createElement, createTable, createText, getElement, updateChildren } from "./dom.js";
import { formatMillis, formatNumber, formatShare, formatTime } from "./format.js";
import { listNames } from "./history.js";
import { computeRate, computeStrictShare, findStats } from "./timeline.js";

const HEALTHY_STATES = ["leader", "streaming", "witness"];
const STATS_HEADINGS = ["Writes/s", "First step", "p50", "p99"];
const UNKNOWN = "unknown";
// An epoch has up to 12 digits, which fit a tile only in a smaller font.
const MAX_LARGE_FIGURE_LENGTH = 8;

/**
 * @param {ClusterStatus} status
 * @param {import("./timeline.js").Timeline} timeline
 */
export function renderStatus(status, timeline) {
  updateChildren(getElement("source"), `Seen from ${status.answered_by} at ${formatTime(timeline.getTime())}`);
  if (status.state_unknown) renderHealth("Unknown", "warning");
  else if (!status.leader) renderHealth("No leader", "bad");
  else if (status.write_outage) renderHealth("Writes refused", "bad");
  else if (status.fences.length > 0) renderHealth("Fenced", "bad");
  else if (status.scopes.some((scope) => scope.degraded || scope.unreachable) || !status.nodes.every(isHealthy)) renderHealth("Degraded", "warning");
  else if (status.warnings.length > 0) renderHealth("Warning", "warning");
  else renderHealth("Healthy", "good");
  renderAlerts(status);
  renderGroups(status);
  renderFigures(status, timeline);
  const grants = status.grants.map((grant) => [grant.rule, String(grant.epoch), createText(grant.tables.join(", ") || "whole log"), grant.eligible.join(", ")]);
  updateChildren(getElement("grants"), status.state_unknown ? createUnknown() : createTable(["Rule", "Epoch", "Tables", "Eligible nodes"], grants));
}

/**
 * Renders the parts that combine the status with the newest sample.
 * @param {ClusterStatus} status
 * @param {import("./timeline.js").Timeline} timeline
 */
export function renderFigures(status, timeline) {
  const sample = status.leader ? timeline.getCurrentSample() : undefined;
  renderSummary(status, sample);
  renderScopes(status, sample);
  const tables = listNames(timeline.samples, "tables").map((name) => [createText(name), ...formatStats(sample, sample && findStats(sample, "tables", name))]);
  updateChildren(getElement("tables"), createTable(["Table", ...STATS_HEADINGS], tables, { emptyText: "No writes are recorded for the last hour." }));
}

/**
 * @param {string} text
 * @param {"good" | "warning" | "bad"} severity
 */
export function renderHealth(text, severity) {
  updateChildren(getElement("health"), text);
  getElement("health").className = `badge ${severity}`;
  document.title = `Quorate: ${text}`;
}

/**
 * Links to the dashboards of the other data nodes, or hides the links if status is undefined.
 * @param {ClusterStatus | undefined} status
 */
export function renderOtherNodes(status) {
  const nodes = status?.nodes.filter((node) => node.role !== "witness" && node.http_address && node.name !== status.answered_by) ?? [];
  const links = nodes.map((node) => Object.assign(createElement("a", "", node.name), { href: `${location.protocol}//${node.http_address}/` }));
  updateChildren(getElement("other-nodes"), "Another node may know more:", ...links.flatMap((link) => [" ", link]));
  getElement("other-nodes").hidden = links.length === 0;
}

function createUnknown() {
  return createElement("span", "muted", "Unknown: no leader has answered this node.");
}

/** @param {NodeStatus} node */
function isHealthy(node) {
  return HEALTHY_STATES.includes(node.state) && !node.disk_full;
}

/**
 * Returns the values of STATS_HEADINGS.
 * @param {Sample | undefined} sample
 * @param {WriteStats | null | undefined} stats
 */
function formatStats(sample, stats) {
  if (!sample || !stats) return STATS_HEADINGS.map(() => UNKNOWN);
  const share = computeStrictShare(stats);
  if (share === null) return ["0", "-", "-", "-"];
  return [formatNumber(computeRate(sample, stats.count)), formatShare(share), formatMillis(stats.p50_ms ?? 0), formatMillis(stats.p99_ms ?? 0)];
}

/** @param {ClusterStatus} status */
function renderAlerts(status) {
  const fences = status.fences.map((fence) =>
    createElement(
      "div",
      "alert bad",
      createElement("h3", "", `Fenced: ${fence.tables.join(", ")}`),
      `Unreachable nodes may hold writes acknowledged after ${fence.epoch}:${fence.after_index}. ${fence.action}`,
    ),
  );
  updateChildren(getElement("alerts"), ...fences, ...status.warnings.map((warning) => createElement("p", "alert warning text", warning)));
}

/**
 * @param {ClusterStatus} status
 * @param {Sample | undefined} sample
 */
function renderSummary(status, sample) {
  const formatCount = (/** @type {number} */ count) => (status.leader ? count.toLocaleString() : UNKNOWN);
  const [rate, share, , p99] = formatStats(sample, sample?.total);
  const figures = [
    ["Write leader", status.leader || (status.state_unknown ? UNKNOWN : "none")],
    ["Epoch", status.state_unknown ? `${status.epoch} or later` : String(status.epoch)],
    ["Writes/s", rate],
    ["First step", share],
    ["Commit p99", p99],
    ["Writes waiting", formatCount(status.waiting_count)],
    ["Writes at risk", formatCount(status.at_risk_count), status.at_risk_count > 0 ? "warning" : ""],
    ["Commit index", formatCount(status.commit_index)],
  ];
  const panels = figures.map(([name, value, severity = ""]) => {
    const className = value === UNKNOWN ? "muted" : value.length > MAX_LARGE_FIGURE_LENGTH ? `${severity} long` : severity;
    return createElement("div", "panel", createElement("dt", "", name), createElement("dd", className, value));
  });
  updateChildren(getElement("summary"), ...panels);
}

/** @param {NodeStatus} node */
function formatLag(node) {
  if (node.role === "witness") return "-";
  if (!node.lag_unknown) return formatMillis(node.lag_ms);
  return node.lag_ms > 0 ? `≥ ${formatMillis(node.lag_ms)}` : UNKNOWN;
}

/** @param {NodeStatus} node */
function formatPanelTitle(node) {
  if (node.role === "witness") return "Witness";
  return `${node.role === "read_replica" ? "Read replicas of group" : "Group"} ${node.group}`;
}

/** @param {ClusterStatus} status */
function renderGroups(status) {
  const groups = Map.groupBy(status.nodes, formatPanelTitle);
  const panels = [...groups].map(([title, nodes]) => {
    const rows = nodes.map((node) => {
      const severity = isHealthy(node) ? "good" : node.state === "unreachable" && !status.state_unknown ? "bad" : "warning";
      let state = node.state.replace("_", " ") + (node.membership ? `, ${node.membership}` : "");
      if (node.source) state += ` from ${node.source}`;
      if (status.state_unknown && node.state === "unreachable") state += ` from ${status.answered_by}`;
      return [createText(node.name), createElement(node.state === "leader" ? "strong" : "span", severity, state), formatLag(node)];
    });
    const details = nodes.filter((node) => node.detail).map((node) => createElement("p", "warning", `${node.name}: ${node.detail}`));
    return createElement("section", "panel", createElement("h3", "", title), createTable(["Node", "State", "Lag"], rows, { className: "nodes" }), ...details);
  });
  updateChildren(getElement("groups"), ...panels);
}

/**
 * @param {ClusterStatus} status
 * @param {Sample | undefined} sample
 */
function renderScopes(status, sample) {
  const rows = status.scopes.map((scope) => {
    const separator = scope.reason === "operator" ? "; late: " : ": ";
    const replicas = scope.replicas?.length ? separator + scope.replicas.join(", ") : "";
    let state = createElement("span", "", "first step");
    if (scope.unreachable) state = createElement("span", "bad", `refusing writes${replicas}`);
    else if (scope.degraded) state = createElement("span", "warning", `degraded by ${scope.reason}${replicas}`);
    // The history sums all inline scopes under one name.
    const isInline = !/^[\w.-]+$/.test(scope.name);
    const stats = isInline ? STATS_HEADINGS.map(() => "-") : formatStats(sample, sample && findStats(sample, "scopes", scope.name));
    return [createText(scope.name), state, createText(scope.rule), ...stats];
  });
  const keys = status.scopes.map((scope) => scope.name);
  updateChildren(getElement("scopes"), status.leader ? createTable(["Scope", "State", "Rule in force", ...STATS_HEADINGS], rows, { keys }) : createUnknown());
}
