import { createElement, createTable, getElement } from "./dom.js";

const MAX_EVENT_COUNT = 10;
const HEALTHY_STATES = ["leader", "streaming", "witness"];

/** @param {ClusterStatus} status */
export function renderStatus(status) {
  getElement("source").textContent = `Seen from ${status.answered_by} at ${new Date().toLocaleTimeString()}`;
  if (status.state_unknown) renderHealth("Unknown", "warning");
  else if (!status.leader) renderHealth("No leader", "bad");
  else if (status.write_outage) renderHealth("Writes refused", "bad");
  else if (status.fences.length > 0) renderHealth("Fenced", "bad");
  else if (status.scopes.some((scope) => scope.degraded || scope.unreachable) || !status.nodes.every(isHealthy)) renderHealth("Degraded", "warning");
  else renderHealth("Healthy", "good");
  renderAlerts(status);
  renderSummary(status);
  renderGroups(status);
  renderTables(status);
}

/**
 * @param {string} text
 * @param {"good" | "warning" | "bad"} severity
 */
export function renderHealth(text, severity) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${severity}` });
  document.title = `Quorate: ${text}`;
}

/** @param {NodeStatus} node */
function isHealthy(node) {
  return HEALTHY_STATES.includes(node.state) && !node.disk_full;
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
  getElement("alerts").replaceChildren(...fences, ...status.warnings.map((warning) => createElement("p", "alert warning", warning)));
}

/** @param {ClusterStatus} status */
function renderSummary(status) {
  const formatCount = (/** @type {number} */ count) => (status.leader ? count.toLocaleString() : "unknown");
  const figures = [
    ["Write leader", status.leader || (status.state_unknown ? "unknown" : "none")],
    ["Epoch", String(status.epoch)],
    ["Commit index", formatCount(status.commit_index)],
    ["Writes waiting", formatCount(status.waiting_count)],
    ["Writes at risk", formatCount(status.at_risk_count), status.at_risk_count > 0 ? "warning" : ""],
  ];
  const panels = figures.map(([name, value, severity = ""]) =>
    createElement("div", "panel", createElement("dt", "", name), createElement("dd", severity, value)),
  );
  getElement("summary").replaceChildren(...panels);
}

/** @param {ClusterStatus} status */
function renderGroups(status) {
  const groups = Map.groupBy(status.nodes, (node) => (node.role === "witness" ? "Witness" : `Group ${node.group}`));
  const panels = [...groups].map(([title, nodes]) => {
    const rows = nodes.map((node) => {
      const severity = isHealthy(node) ? "good" : node.state === "unreachable" ? "bad" : "warning";
      const state = node.state.replace("_", " ") + (node.membership ? `, ${node.membership}` : "");
      const lag = status.leader && node.role === "data" ? `${node.lag_ms.toFixed(1)} ms` : "-";
      return [node.name, createElement(node.state === "leader" ? "strong" : "span", severity, state), lag];
    });
    const details = nodes.filter((node) => node.detail).map((node) => createElement("p", "warning", `${node.name}: ${node.detail}`));
    return createElement("section", "panel", createElement("h3", "", title), createTable(["Node", "State", "Lag"], rows), ...details);
  });
  getElement("groups").replaceChildren(...panels);
}

/** @param {ClusterStatus} status */
function renderTables(status) {
  const scopes = status.scopes.map((scope) => {
    const event = scope.reason === "operator" ? undefined : status.events.findLast((event) => event.scope === scope.name && event.degraded);
    const cause = [scope.reason, event?.replica, event?.detail].filter(Boolean).join(": ");
    let state = scope.degraded ? createElement("span", "warning", `degraded by ${cause}`) : "first step";
    if (scope.unreachable) state = createElement("span", "bad", "refusing writes: the floor is unreachable");
    return [scope.name, scope.rule, String(scope.transition_count), state];
  });
  getElement("scopes").replaceChildren(createTable(["Scope", "Rule in force", "Transitions", "State"], scopes));

  const events = status.events.slice(-MAX_EVENT_COUNT).map((event) => {
    const transition = `${event.degraded ? "degraded" : "restored"} to ${event.rule}`;
    return [new Date(event.unix_micros / 1000).toLocaleString(), event.scope, transition, event.replica ?? "-", event.detail];
  });
  getElement("events").replaceChildren(createTable(["Time", "Scope", "Transition", "Node", "Cause"], events.reverse()));

  const grants = status.grants.map((grant) => [grant.rule, String(grant.epoch), grant.tables.join(", ") || "whole log", grant.eligible.join(", ")]);
  getElement("grants").replaceChildren(createTable(["Rule", "Epoch", "Tables", "Eligible nodes"], grants));
}
