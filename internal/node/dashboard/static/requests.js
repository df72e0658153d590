const FETCH_TIMEOUT_MS = 5000;
// Aborting a request closes the browser's password prompt, so one that may prompt gets time for that.
const LOGIN_TIMEOUT_MS = 60_000;

/** The node answers, but needs a user and a password that the browser has not sent. */
export class LoginError extends Error {}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @param {boolean} mayPrompt A script cannot tell an open password prompt from a silent node.
 */
async function fetchJSON(path, options = {}, mayPrompt = false) {
  const timeoutMillis = mayPrompt ? LOGIN_TIMEOUT_MS : FETCH_TIMEOUT_MS;
  const signal = AbortSignal.timeout(timeoutMillis);
  const headers = new Headers(options.headers);
  if (!mayPrompt) headers.set("Quorate-No-Prompt", "1");
  try {
    // A relative URL would inherit credentials from the page's URL, which fetch rejects.
    const response = await fetch(new URL(path, location.origin + location.pathname), { ...options, headers, signal });
    const body = await response.json();
    if (response.status === 401) throw new LoginError(body.message);
    if (!response.ok) throw new Error(body.message);
    return body;
  } catch (error) {
    if (!signal.aborted) throw error;
    throw mayPrompt ? new LoginError("no password was entered") : new Error(`no reply within ${timeoutMillis / 1000} s`);
  }
}

/**
 * @param {() => void} onPrompt Called before the browser asks for a password.
 * @returns {Promise<ClusterStatus>}
 */
export async function fetchStatus(onPrompt) {
  try {
    return await fetchJSON("v1/status");
  } catch (error) {
    if (!(error instanceof LoginError)) throw error;
    onPrompt();
    return fetchJSON("v1/status", {}, true);
  }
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
