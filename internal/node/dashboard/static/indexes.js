import { createElement, createTable, createText, getElement, updateChildren } from "./dom.js";
import { getMessage, runAdmin, startPolling } from "./requests.js";

// The list costs the leader two reads for each index.
const POLL_INTERVAL_MS = 3000;

/** Shows the result of `quorate index list`. */
export function startIndexes() {
  startPolling(POLL_INTERVAL_MS, async () => {
    const content = await runAdmin("index.list").then(createIndexTable, (error) => createElement("span", "muted", `Unknown: ${getMessage(error)}`));
    updateChildren(getElement("indexes"), content);
  });
}

/** @param {IndexStatus[]} indexes */
function createIndexTable(indexes) {
  const rows = indexes.map((index) => [
    createText(index.table), createText(index.name), createText(index.fields.join(", ") + (index.unique ? " (unique)" : "")), createState(index),
  ]);
  return createTable(["Table", "Index", "Fields", "State"], rows);
}

/** @param {IndexStatus} index */
function createState(index) {
  if (index.state === "ready") return createElement("span", "good", "ready");
  if (index.state === "failed") return createElement("span", "bad text", `failed: ${index.error}`);
  return createElement("span", "warning", `building: about ${index.progress_percent}%, ${index.scanned_rows.toLocaleString()} rows`);
}
