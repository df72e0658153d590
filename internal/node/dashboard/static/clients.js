import { createElement, createTable, createText, getElement, updateChildren } from "./dom.js";
import { formatKey, formatMillis, formatNumber, formatTime } from "./format.js";
import { getMessage, runAdmin, startPolling } from "./requests.js";

const POLL_INTERVAL_MS = 5000;
const MAX_ROW_COUNT = 100;

/** Fills the reports that need the admin right, while they are open. */
export function startClientReports() {
  startReport("hot-keys", async () => createHotKeyTable(await runAdmin("hot-keys")));
  startReport("slow-requests", async () => createSlowRequestTable(await runAdmin("slow-requests")));
  startReport("clients", async () => createClientTable(await runAdmin("client.list")));
}

/**
 * @param {string} id
 * @param {() => Promise<HTMLElement>} fetchContent
 */
function startReport(id, fetchContent) {
  const details = /** @type {HTMLDetailsElement} */ (getElement(id));
  const refreshNow = startPolling(POLL_INTERVAL_MS, async () => {
    if (!details.open) return;
    updateChildren(details.children[1], await fetchContent().catch((error) => createElement("span", "bad", getMessage(error))));
  });
  details.addEventListener("toggle", refreshNow);
}

/** @param {HotKeys} report */
function createHotKeyTable(report) {
  const rows = report.keys.map((row) => [
    createText(row.table), createText(formatKey(row)), formatNumber(row.conflicts_per_second), formatNumber(row.operations_per_second),
  ]);
  return createTable(["Table", "Key", "Conflicts/s", "Operations/s"], rows, { emptyText: "No row stands out." });
}

/** @param {SlowRequests} report */
function createSlowRequestTable(report) {
  const rows = report.requests.slice(0, MAX_ROW_COUNT).map((request) => {
    const longest = request.stages.reduce((first, second) => (second.ms > first.ms ? second : first));
    const rowNames = request.rows?.map((row) => (row.key || row.key_base64 ? `${row.table} ${formatKey(row)}` : row.table));
    return [
      formatTime(Date.parse(request.time)), formatMillis(request.total_ms), request.kind, request.address ?? "-",
      createText(request.user || "-"), request.result, `${longest.name}, ${formatMillis(longest.ms)}`, createText(rowNames?.join(", ") ?? "-"),
    ];
  });
  return createTable(["Time", "Total", "Kind", "Address", "User", "Result", "Longest stage", "Rows"], rows);
}

/** @param {ClientList} report */
function createClientTable(report) {
  const rows = report.clients.slice(0, MAX_ROW_COUNT).map((group) => [
    group.address,
    ...[group.user, group.name, group.library].map((text) => createText(text || "-")),
    ...[group.connection_count, group.busy_count, group.command_count].map((count) => count.toLocaleString()),
  ]);
  return createTable(["Address", "User", "Name", "Library", "Connections", "Busy", "Commands"], rows);
}
