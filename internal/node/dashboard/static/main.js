import { CommitChart } from "./chart.js";
import { getElement } from "./dom.js";
import { renderHealth, renderStatus } from "./sections.js";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const chart = new CommitChart();

/** @returns {Promise<ClusterStatus>} */
async function fetchStatus() {
  // A relative URL would inherit credentials from the page's URL, which fetch rejects.
  const response = await fetch(new URL("v1/status", location.origin + location.pathname));
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

/** @param {string} message The empty string clears the error. */
function showError(message) {
  Object.assign(getElement("error"), { hidden: !message, textContent: `This node gave no status, so the page is not current: ${message}` });
  getElement("main").classList.toggle("stale", message !== "");
  if (message) renderHealth("Disconnected", "bad");
}

async function pollStatus() {
  // The request is not aborted, because that would close the browser's password prompt.
  const timer = setTimeout(showError, FETCH_TIMEOUT_MS, `no reply within ${FETCH_TIMEOUT_MS} ms`);
  try {
    const status = await fetchStatus();
    renderStatus(status);
    chart.addSample(status);
    showError("");
  } catch (error) {
    showError(error instanceof Error ? error.message : String(error));
  }
  clearTimeout(timer);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

await pollStatus();
