// Usage: node dashboard.js QUORATE_EXECUTABLE CLUSTER_DIRECTORY
// Checks the dashboard of a running `quorate dev` while the cluster goes through each state.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";

const [executable, directory] = process.argv.slice(2);
const { nodes } = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));
const node = nodes[1];
const origin = `http://${node.http_address}`;
const credentials = { username: "admin", password: "test-password" };
const authorization = `Basic ${btoa(`${credentials.username}:${credentials.password}`)}`;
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
 * Moves the pointer across a chart, and returns the legend at each position.
 * @param {string} selector
 */
async function readChart(selector) {
  // The plot is replaced whenever its series change, and only its container remains.
  const container = page.locator(selector);
  await container.locator(".u-over").waitFor();
  const box = await container.evaluate((element) => {
    const outer = element.getBoundingClientRect();
    const area = /** @type {Element} */ (element.querySelector(".u-over")).getBoundingClientRect();
    return { left: area.left - outer.left, middle: area.top - outer.top + area.height / 2, width: area.width };
  });
  const legends = [];
  for (let offset = 1; offset < box.width; offset += 4) {
    // An update of the sections above moves the chart, so each position is relative to where it is now.
    await container.hover({ position: { x: box.left + offset, y: box.middle }, force: true });
    legends.push(await page.locator(`${selector} .u-legend`).textContent());
  }
  await page.mouse.move(0, 0);
  return legends.join("\n");
}

/** Checks that nothing lies beyond the sides of a phone's screen. */
async function checkPhoneWidth() {
  await page.setViewportSize({ width: 360, height: 740 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth).catch(async (error) => {
    throw new Error(`the page is ${await page.evaluate(() => document.documentElement.scrollWidth)} pixels wide`, { cause: error });
  });
  await saveScreenshot("Phone");
  await page.setViewportSize({ width: 1280, height: 720 });
}

/** @param {string} name */
async function saveScreenshot(name) {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.evaluate(() => scrollTo(0, 0));
    await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true, caret: "initial" });
  }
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
  for (const deadline = Date.now() + 60_000; !expected.test((await page.locator(selector).textContent()) ?? ""); ) {
    assert(Date.now() < deadline, `${selector} does not match ${expected}`);
    runCommand("put", "events", "key", "value", "--scope", scope);
  }
}

/** @param {(status: ClusterStatus) => void} change Modifies each later status that the page receives. */
function interceptStatus(change) {
  return page.route("**/v1/status", async (route) => {
    const status = await (await route.fetch({ headers: { authorization } })).json();
    change(status);
    await route.fulfill({ json: status });
  });
}

/** @param {string} expected */
async function waitForHealth(expected) {
  await waitForText("#health", expected);
  await saveScreenshot(expected);
}

/** Creates the first user while a page is open, and answers that page's password prompt late. */
async function checkLoginOfOpenPage() {
  const openPage = await browser.newPage();
  openPage.setDefaultTimeout(60_000);
  const waitForBadge = (/** @type {RegExp} */ text) => openPage.locator("#health").filter({ hasText: text }).waitFor();
  // The protocol's event takes the place of the prompt, and holds the request as that does.
  const session = await openPage.context().newCDPSession(openPage);
  session.on("Fetch.requestPaused", ({ requestId }) => session.send("Fetch.continueRequest", { requestId }).catch(() => {}));
  /** @type {Promise<string>} */
  const prompt = new Promise((resolve) => session.on("Fetch.authRequired", ({ requestId }) => resolve(requestId)));
  await session.send("Fetch.enable", { handleAuthRequests: true });
  await openPage.goto(origin);
  await waitForBadge(/Healthy|Degraded/);
  execFileSync(executable, ["user", "create", credentials.username, "--right", "*=admin"], { env: environment, input: credentials.password });
  await waitForBadge(/Login required/);
  const requestId = await prompt;
  await openPage.waitForTimeout(6000); // Longer than the timeout of a poll.
  assert.match(await openPage.locator("#error").innerText(), /needs a login/);
  await session.send("Fetch.continueWithAuth", { requestId, authChallengeResponse: { response: "ProvideCredentials", ...credentials } });
  await waitForBadge(/Healthy|Degraded/);
  await openPage.locator("#history-error").waitFor({ state: "hidden" });
  await openPage.close();
}

/** Checks the read replica, the indexes and the hot keys. Users' text in them must stay text. */
async function checkReplicasIndexesAndKeys() {
  await waitForText("#groups section", /Read replicas of group dr.*dr1\s*streaming from [abc]\d/);
  runCommand("index", "create", "bookings", "by_port", "--field", "/<i>port");
  await waitForText("#indexes tr", /bookings\s*by_port\s*\/<i>port\s*ready/);
  // A real build ends too soon for a poll.
  const build = { table: "bookings", name: "by_port", fields: ["/port"], state: "building", progress_percent: 40, scanned_rows: 800 };
  await page.route("**/v1/admin/index.list", (route) => route.fulfill({ json: [build] }));
  await waitForText("#indexes tr", "building: about 40%, 800 rows");
  await page.unrouteAll({ behavior: "wait" });

  await page.locator("#hot-keys summary").click();
  const expected = 'sailings"<b>\\u{202e}key"';
  for (const deadline = Date.now() + 60_000; !(await page.locator("#hot-keys").textContent())?.includes(expected); ) {
    assert(Date.now() < deadline, `the hot keys lack ${expected}`);
    runCommand("add", "sailings", "<b>\u202ekey", "1", "--scope", "majority");
  }
}

/** Checks that a long list of events says so, and can be extended. */
async function checkLongEventList() {
  await page.route("**/v1/admin/history", async (route) => {
    const history = await (await route.fetch({ headers: { authorization }, postData: "{}" })).json();
    history.events = Array.from({ length: 250 }, (_, index) => ({ id: `${index}`, unix_ms: history.unix_ms - index, kind: "loss", message: "text" }));
    await route.fulfill({ json: history });
  });
  await page.locator("#event-kind").selectOption("fence loss");
  await waitForText("#event-count", "The newest 200 of 250");
  await page.locator("#more-events").click();
  await page.locator("#events tbody tr").nth(249).waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await page.reload();
  await page.locator("#event-kind").selectOption("");
}

/** Reads and zooms a chart without a pointer. */
async function checkChartKeyboard() {
  const chart = page.locator("#rate-chart");
  const legends = new Set();
  await chart.press("Home");
  for (let step = 0; step < 100; step++) {
    await chart.press("ArrowRight");
    legends.add(await chart.locator(".u-legend").textContent());
  }
  assert.match([...legends].join("\n"), /ALL CLUSTER[1-9]/);
  await chart.press("+");
  await page.locator("#reset-zoom").press("Enter");
}

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu", "--disable-quic", "--disable-sync"] });
const page = await browser.newPage({ httpCredentials: credentials });
page.setDefaultTimeout(60_000);
/** @type {string[]} */
const defects = [];
page.on("pageerror", (error) => defects.push(error.message));
page.on("request", (request) => request.url().startsWith(origin) || defects.push(`request to ${request.url()}`));
try {
  await checkLoginOfOpenPage();
  Object.assign(environment, { QUORATE_USER: credentials.username, QUORATE_PASSWORD: credentials.password });
  runCommand("switchover", "a1");
  await page.goto(origin);
  await waitForText("#groups tr", /a1\s*leader/);
  await checkReplicasIndexesAndKeys();
  await checkLongEventList();
  // The newest sample must follow those checks' writes, or a later step would take them for its own.
  await writeUntilShown("all", "#rate-chart", /ALL CLUSTER[1-9].*MAJORITY CLUSTER0(?![.\d])/);
  await writeUntilShown("all", "#tables", /events[1-9][\d.]*100%[\d.]+ ms/);
  // On a busy machine the monitor may keep the 20 ms scopes degraded, although every node is streaming.
  // So the flag is set both ways, and the badge must follow it.
  for (const isDegraded of [false, true, false]) {
    await interceptStatus((status) => status.scopes.forEach((scope) => (scope.degraded = isDegraded && scope.name === "strict")));
    await waitForHealth(isDegraded ? "Degraded" : "Healthy");
    await page.unrouteAll({ behavior: "wait" });
  }

  killNodes("c3");
  await waitForText("#groups tr", /c3\s*unreachable/);
  await waitForText("#scopes tr", /^strict\s*degraded by monitor: .*c3.*MAJORITY CLUSTER/);
  await waitForText("#scopes tr", /^all\s*refusing writes: c3/);
  await waitForText("#events", "c3 does not answer the leader");
  await writeUntilShown("strict", "#rate-chart", /MAJORITY CLUSTER[1-9]/);
  await waitForHealth("Degraded");

  // A selection outlasts the updates, and a new event above it.
  const degradeRow = page.locator("#events .text").filter({ hasText: /Scope strict degraded/ }).last();
  await degradeRow.selectText();
  runCommand("scope", "degrade", "group_strict");
  await waitForText("#events", /admin ran scope.degrade .*group_strict/);
  assert.match(await page.evaluate(() => String(getSelection())), /^Scope strict degraded/);

  // Polling continues after a request that never gets a reply.
  await page.route("**/v1/status", () => {}, { times: 1 });
  await waitForText("#health", "Disconnected");
  await waitForText("#health", "Degraded");

  runCommand("put", "events", "key", "value", "--scope", `${"ANY 1 (a) AND ".repeat(3)}ANY 1 (b) DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER`);
  await waitForText("#scopes tr", /^ANY 1/);
  await page.locator("#advice-share").selectOption("0.9");
  await waitForText("#advice", "No timeout reaches 90%");
  await waitForText("#advice-nodes tbody tr:first-child", /^c3/);
  assert.match(await readChart("#advice-chart"), /Timeout20 msStrict0%p99[\d.]+ ms/);
  await page.locator("#slow-requests summary").click();
  await waitForText("#slow-requests tr", /write\s*127.0.0.1\s*admin.*(events|sailings) "/);
  await checkPhoneWidth();

  await writeUntilShown("async", "#grants", /ASYNC/);
  runCommand("put", "events", "key", "value", "--scope", "async");
  killNodes("a1");
  await waitForText("#alerts", /Fenced: events.*Restart or reconnect a1.*declare-lost/);
  await waitForHealth("Fenced");

  // The former leader's samples and events outlast it, and a reload.
  await page.reload();
  for (const event of [/Failover: .* a1/, /Fenced events/, /Scope strict degraded/, /admin ran scope.degrade/]) await waitForText("#events", event);
  assert.match(await readChart("#rate-chart"), /ALL CLUSTER[1-9]/);
  await checkChartKeyboard();
  assert.match(await readChart("#latency-chart"), /p99[\d.]+ ms/);
  assert.match(await readChart("#lag-chart"), /c3[\d.]+ s/);
  const lagColors = await page.locator("#lag-chart .u-series:not(:first-child) .u-marker").evaluateAll((markers) => markers.map((marker) => getComputedStyle(marker).borderColor));
  assert.equal(new Set(lagColors).size, 10);
  await page.locator("#subject").selectOption("scopes:strict");
  assert.match(await readChart("#rate-chart"), /First step0Degraded[1-9]/);

  killNodes("b1", "b2", "b3", "a3");
  await waitForText("#rate-chart", "First step–Degraded–");
  await waitForText("#events", `${node.name} reaches no majority`);
  await waitForText("#events tr", /ongoing\s*outage/);
  await waitForHealth("Unknown");
  await waitForText("#summary", /Write leader\s*unknown.*Writes\/s\s*unknown/);
  assert.doesNotMatch(await page.locator("#alerts").innerText(), /Restart|declare-lost/);
  assert.equal(await page.getByRole("link", { name: "c1" }).getAttribute("href"), `http://${nodes[6].http_address}/`);
  await interceptStatus((status) => (status.state_unknown = false));
  await waitForHealth("No leader");
  await page.unrouteAll({ behavior: "wait" });

  const markup = "<b>text</b>";
  await interceptStatus((status) => status.warnings.push(markup));
  await waitForText("#alerts", markup);
  await page.unrouteAll({ behavior: "wait" });

  killNodes(node.name);
  await waitForHealth("Disconnected");

  // Every data node has now crashed. The last events outlast that, and the crash is listed.
  killNodes("c1", "c2");
  runCommand("fault", "--dir", directory, "start", ...nodes.map((/** @type {{ name: string }} */ { name }) => name).filter((/** @type {string} */ name) => name !== "w1"));
  await waitForText("#events", `${node.name} has started again`);
  await page.reload();
  for (const event of ["has crashed", "reaches no majority"]) await waitForText("#events", `${node.name} ${event}`);
  await waitForText("#events tr", /to .*outage\s*No write could commit for [\d.m]+s: .*an election/);
  await page.locator("#events tr").filter({ hasText: `${node.name} has started again` }).locator(".good").first().waitFor();
  await saveScreenshot("Restarted");
  assert.deepEqual(defects, []);
} finally {
  await browser.close();
}
