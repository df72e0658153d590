// Usage: node dashboard.js QUORATE_EXECUTABLE CLUSTER_DIRECTORY
// Checks the dashboard of a running `quorate dev` while the cluster goes through each state.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";

const [executable, directory] = process.argv.slice(2);
const node = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")).nodes[1];
const origin = `http://${node.http_address}`;
const credentials = { username: "admin", password: "test-password" };
/** @type {Record<string, string>} */
const environment = { QUORATE_ADDR: node.client_address };

/** @param {...string} commandArguments */
function runCommand(...commandArguments) {
  return execFileSync(executable, commandArguments, { env: environment, encoding: "utf8" });
}

/** @param {...string} names */
function killNodes(...names) {
  runCommand("fault", "--dir", directory, "kill", ...names);
}

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(selector, text) {
  return page.locator(selector).filter({ hasText: text }).first().waitFor();
}

/**
 * @param {string} scope
 * @param {string} selector
 * @param {RegExp} expected
 */
async function writeUntilShown(scope, selector, expected) {
  for (const deadline = Date.now() + 60_000; !expected.test(await page.locator(selector).innerText()); ) {
    assert(Date.now() < deadline, `${selector} does not match ${expected}`);
    runCommand("put", "events", "key", "value", "--scope", scope);
  }
}

/** @param {(status: ClusterStatus) => void} change Modifies each later status that the page receives. */
function interceptStatus(change) {
  return page.route("**/v1/status", async (route) => {
    const status = await (await route.fetch()).json();
    change(status);
    await route.fulfill({ json: status });
  });
}

/** @param {string} expected */
async function waitForHealth(expected) {
  await waitForText("#health", expected);
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${expected}.png`), fullPage: true, caret: "initial" });
  }
}

execFileSync(executable, ["user", "create", credentials.username, "--right", "*=admin"], { env: environment, input: credentials.password });
Object.assign(environment, { QUORATE_USER: credentials.username, QUORATE_PASSWORD: credentials.password });
runCommand("switchover", "a1");

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu", "--disable-quic", "--disable-sync"] });
const page = await browser.newPage({ httpCredentials: credentials });
page.setDefaultTimeout(60_000);
/** @type {string[]} */
const defects = [];
page.on("pageerror", (error) => defects.push(error.message));
page.on("request", (request) => request.url().startsWith(origin) || defects.push(`request to ${request.url()}`));
try {
  await page.goto(origin);
  await waitForText("#groups tr", /a1\s*leader/);
  await writeUntilShown("all", "#legend", /ALL CLUSTER: [1-9]/);
  await page.locator("#chart .segment").first().waitFor();
  // On a busy machine the monitor may keep the 20 ms scopes degraded, although every node is streaming.
  // So the flag is set both ways, and the badge must follow it.
  for (const isDegraded of [false, true, false]) {
    await interceptStatus((status) => status.scopes.forEach((scope) => (scope.degraded = isDegraded && scope.name === "strict")));
    await waitForHealth(isDegraded ? "Degraded" : "Healthy");
    await page.unrouteAll({ behavior: "wait" });
  }

  killNodes("c3");
  await waitForText("#groups tr", /c3\s*unreachable/);
  await waitForText("#scopes tr", /^strict\s*MAJORITY CLUSTER.*degraded by/);
  await waitForText("#scopes tr", /^all.*refusing writes/);
  await writeUntilShown("strict", "#legend", /MAJORITY CLUSTER: [1-9]/);
  await waitForHealth("Degraded");

  await writeUntilShown("async", "#grants", /ASYNC/);
  runCommand("put", "events", "key", "value", "--scope", "async");
  killNodes("a1");
  await waitForText("#alerts", /Fenced: events.*Restart or reconnect a1.*declare-lost/);
  await waitForHealth("Fenced");

  killNodes("b1", "b2", "b3", "a3");
  await waitForHealth("Unknown");
  await interceptStatus((status) => (status.state_unknown = false));
  await waitForHealth("No leader");
  await page.unrouteAll({ behavior: "wait" });

  const markup = "<b>text</b>";
  await interceptStatus((status) => status.warnings.push(markup));
  await waitForText("#alerts", markup);
  await page.unrouteAll({ behavior: "wait" });

  killNodes(node.name);
  await waitForHealth("Disconnected");
  assert.deepEqual(defects, []);
} finally {
  await browser.close();
}
