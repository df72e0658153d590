const FETCH_TIMEOUT_MS = 5000;
// Aborting a request closes the browser's password prompt, so the first one gets time for that.
const LOGIN_TIMEOUT_MS = 60_000;
let hasReply = false;

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function fetchJSON(path, options = {}) {
  const timeoutMillis = hasReply ? FETCH_TIMEOUT_MS : LOGIN_TIMEOUT_MS;
  const signal = AbortSignal.timeout(timeoutMillis);
  try {
    // A relative URL would inherit credentials from the page's URL, which fetch rejects.
    const response = await fetch(new URL(path, location.origin + location.pathname), { ...options, signal });
    const body = await response.json();
    if (!response.ok) throw new Error(body.message);
    hasReply = true;
    return body;
  } catch (error) {
    throw signal.aborted ? new Error(`no reply within ${timeoutMillis / 1000} s`) : error;
  }
}

/** @returns {Promise<ClusterStatus>} */
export function fetchStatus() {
  return fetchJSON("v1/status");
}

/**
 * @param {string} operation
 * @param {object} argument
 */
export function runAdmin(operation, argument = {}) {
  const headers = { "Content-Type": "application/json" };
  return fetchJSON(`v1/admin/${operation}`, { method: "POST", headers, body: JSON.stringify(argument) });
}

/** @param {unknown} error */
export function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Calls refresh now, intervalMillis after each call, and when the tab is shown again. Calls never overlap, and a hidden
 * tab makes none unless runsWhileHidden is set.
 * @param {number} intervalMillis
 * @param {() => Promise<void>} refresh
 * @returns {() => void} Starts the next call early.
 */
export function startPolling(intervalMillis, refresh, runsWhileHidden = false) {
  let endWait = () => {};
  (async () => {
    for (;;) {
      const { promise, resolve } = Promise.withResolvers();
      endWait = () => resolve(undefined);
      if (runsWhileHidden || !document.hidden) await refresh().catch(reportError);
      const timer = setTimeout(endWait, intervalMillis);
      await promise;
      clearTimeout(timer);
    }
  })();
  document.addEventListener("visibilitychange", () => endWait());
  return () => endWait();
}
