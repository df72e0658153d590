import { startAdvice } from "./advice.js";
import { startClientReports } from "./clients.js";
import { getElement, updateChildren } from "./dom.js";
import { HistoryView } from "./history.js";
import { startIndexes } from "./indexes.js";
import { fetchStatus, getMessage, LoginError, runAdmin, startPolling } from "./requests.js";
import { renderFigures, renderHealth, renderOtherNodes, renderStatus } from "./sections.js";
import { Timeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;
const timeline = new Timeline();
const historyView = new HistoryView(timeline);
/** @type {ClusterStatus | undefined} */
let lastStatus;

/**
 * @param {string} id
 * @param {string} message The empty string hides the element.
 */
function showError(id, message) {
  updateChildren(getElement(id), message);
  getElement(id).hidden = message === "";
}

async function refreshHistory() {
  try {
    timeline.addPage(await runAdmin("history", timeline.cursor ? { cursor: timeline.cursor } : {}));
    showError("history-error", "");
  } catch (error) {
    showError("history-error", `This node gave no history, so the charts and events are not current: ${getMessage(error)}`);
  }
  historyView.render();
  if (lastStatus) renderFigures(lastStatus, timeline);
}

function showLoginRequired() {
  showError("error", "This node needs a login, so the page is not current. Enter a user and a password, or reload the page.");
  getElement("main").classList.add("stale");
  renderHealth("Login required", "bad");
}

async function refreshStatus() {
  const isFirst = !lastStatus;
  try {
    lastStatus = await fetchStatus(showLoginRequired);
  } catch (error) {
    if (error instanceof LoginError) return;
    showError("error", `This node gave no status, so the page is not current: ${getMessage(error)}`);
    getElement("main").classList.add("stale");
    renderHealth("Disconnected", "bad");
    renderOtherNodes(lastStatus);
    return;
  }
  showError("error", "");
  getElement("main").classList.remove("stale");
  renderOtherNodes(lastStatus.leader ? undefined : lastStatus);
  renderStatus(lastStatus, timeline);
  // The other requests wait for the first reply, which may need a login.
  if (isFirst) {
    startPolling(POLL_INTERVAL_MS, refreshHistory);
    startAdvice();
    startIndexes();
    startClientReports();
  }
}

// The tab's title shows the health, so the status is fetched in a hidden tab too.
startPolling(POLL_INTERVAL_MS, refreshStatus, true);
