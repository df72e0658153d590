import { Chart, COLORS } from "./chart.js";
import { createElement, createTable, getElement, getSelect, updateChildren, updateOptions } from "./dom.js";
import { formatMillis, formatShare, formatTime } from "./format.js";
import { getMessage, runAdmin, startPolling } from "./requests.js";

const POLL_INTERVAL_MS = 15_000;

/** Shows the result of `quorate scope advise`. */
export function startAdvice() {
  const chart = new Chart("advice-chart", { formatX: formatMillis, formatY: formatShare, formatRightY: formatMillis, maxY: 1.02 });
  const refreshNow = startPolling(POLL_INTERVAL_MS, async () => {
    try {
      renderAdvice(chart, await fetchAdvice());
    } catch (error) {
      updateChildren(getElement("advice"), createElement("p", "muted", `No advice: ${getMessage(error)}`));
      getElement("advice-details").hidden = true;
    }
  });
  getElement("advice-scope").addEventListener("change", refreshNow);
  getElement("advice-share").addEventListener("change", refreshNow);
}

/** @returns {Promise<ScopeAdvice>} */
async function fetchAdvice() {
  /** @type {{ name: string, text: string }[]} */
  const scopes = await runAdmin("scope.list");
  const names = scopes.filter((scope) => /DEGRADE\s+ON/i.test(scope.text)).map((scope) => scope.name);
  const select = getSelect("advice-scope");
  updateOptions(select, new Map(names.map((name) => [name, `Scope ${name}`])));
  return runAdmin("scope.advise", { name: select.value, strict_share: Number(getSelect("advice-share").value) });
}

/**
 * @param {Chart} chart
 * @param {ScopeAdvice} advice
 */
function renderAdvice(chart, advice) {
  const { current, curve } = advice;
  const advised = curve.find((point) => point.timeout_ms === advice.timeout_ms);
  const describePoint = (/** @type {AdvicePoint} */ point) =>
    `${formatMillis(point.timeout_ms)} gives ${formatShare(point.strict_share)} strict receipts and a p99 of ${formatMillis(point.p99_ms)}.`;
  const headline = advised
    ? `Advised: ${describePoint(advised)}`
    : `No timeout reaches ${formatShare(advice.target_strict_share)}: ${describePoint(curve[curve.length - 1])}`;
  updateChildren(
    getElement("advice"),
    createElement("p", "", createElement("strong", "", headline), ` Present: ${describePoint(current)}`),
    createElement("p", "muted", `From ${advice.write_count.toLocaleString()} writes since ${formatTime(Date.parse(advice.from))}.`),
    ...advice.warnings.map((warning) => createElement("p", "warning", warning)),
  );
  getElement("advice-details").hidden = false;

  const flatFrom = curve.find((point) => point.strict_share === curve[curve.length - 1].strict_share) ?? current;
  const shown = curve.filter((point) => point.timeout_ms <= 3 * Math.max(flatFrom.timeout_ms, current.timeout_ms, 10));
  const markers = [{ x: current.timeout_ms, label: "present" }, ...(advised ? [{ x: advised.timeout_ms, label: "advised" }] : [])];
  chart.setData([shown[0].timeout_ms, shown[shown.length - 1].timeout_ms], shown.map((point) => point.timeout_ms), [
    { label: "Strict", color: COLORS[3], values: shown.map((point) => point.strict_share) },
    { label: "p99", color: COLORS[4], values: shown.map((point) => point.p99_ms), isOnRightAxis: true },
  ], markers);

  const rows = advice.nodes.map((node) => [node.name, formatShare(node.last_share), formatShare(node.degraded_share)]);
  const headings = ["Node", "Confirmed last", `Cost at ${formatMillis(current.timeout_ms)}`];
  updateChildren(getElement("advice-nodes"), createTable(headings, rows, { className: "" }));
}
