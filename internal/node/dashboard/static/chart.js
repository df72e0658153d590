import { getElement } from "./dom.js";

const HEIGHT = 190;
// This gray is legible in both color schemes, which a canvas does not follow by itself.
const AXIS_STYLE = { stroke: "#7d8590", grid: { stroke: "#7d859028", width: 1 }, ticks: { show: false }, font: "12px system-ui" };
const OUTAGE_COLOR = "#cf222e30";
const CURSOR_STEP_COUNT = 100;
// The first colors are the Okabe-Ito palette, which readers with color blindness can distinguish.
export const COLORS = ["#0072b2", "#e69f00", "#cc79a7", "#009e73", "#d55e00", "#56b4e9", "#999999", "#8c6bd1", "#a3a000"];
// Multiples of this angle stay far apart on the circle of hues.
const GOLDEN_ANGLE_DEGREES = 137.5;

/**
 * Returns a color that no other index has.
 * @param {number} index
 */
export function getColor(index) {
  return COLORS[index] ?? `hsl(${(index * GOLDEN_ANGLE_DEGREES) % 360} 75% ${index % 2 ? 38 : 58}%)`;
}

/**
 * @typedef {object} ChartOptions
 * @property {(value: number) => string} formatX Formats the legend's x, and the axis unless that has times.
 * @property {(value: number) => string} formatY
 * @property {(value: number) => string} [formatRightY] Adds an axis for the lines with isOnRightAxis.
 * @property {number} [maxY] The default follows the data.
 * @property {(range: [number, number]) => void} [onZoom] Makes x Unix seconds. Otherwise x is a logarithmic timeout.
 */

/** A line chart that follows the width of its element. */
export class Chart {
  #element;
  #options;
  /** @type {import("uplot") | undefined} */
  #plot;
  /** The plot has a fixed set of lines, which this text describes. */
  #layout = "";
  /** @type {[number, number]} */
  #range = [1, 2];
  /** @type {Marker[]} */
  #markers = [];

  /**
   * @param {string} id
   * @param {ChartOptions} options
   */
  constructor(id, options) {
    this.#element = getElement(id);
    this.#options = options;
    new ResizeObserver(() => this.#plot?.setSize(this.#getSize())).observe(this.#element);
    Object.assign(this.#element, { tabIndex: 0, role: "group", ariaLabel: "Chart. The arrow keys, Home and End select the values in its legend." });
    this.#element.addEventListener("keydown", (event) => this.#handleKey(event));
    this.#element.addEventListener("blur", () => this.#plot?.setCursor({ left: -10, top: -10 }));
  }

  /**
   * @param {[number, number]} range
   * @param {number[]} xValues
   * @param {Line[]} lines
   * @param {Marker[]} markers
   */
  setData(range, xValues, lines, markers) {
    this.#range = range;
    this.#markers = markers;
    /** @type {import("uplot").AlignedData} */
    const data = [xValues, ...lines.map((line) => line.values)];
    const layout = JSON.stringify(lines.map((line) => [line.label, line.color]));
    if (this.#plot && layout === this.#layout) {
      this.#plot.setData(data);
      return;
    }
    this.#plot?.destroy();
    this.#layout = layout;
    this.#plot = new uPlot(this.#createOptions(lines), data, this.#element);
  }

  /**
   * Moves the cursor, or zooms to a quarter of the range around it.
   * @param {KeyboardEvent} event
   */
  #handleKey(event) {
    const plot = this.#plot;
    if (!plot || event.ctrlKey || event.altKey || event.metaKey) return;
    const width = plot.over.clientWidth;
    const left = (plot.cursor.left ?? -1) < 0 ? width : (plot.cursor.left ?? 0);
    const step = width / CURSOR_STEP_COUNT;
    const target = new Map([["ArrowLeft", left - step], ["ArrowRight", left + step], ["Home", 0], ["End", width]]).get(event.key);
    if (target !== undefined) {
      plot.setCursor({ left: Math.min(Math.max(target, 0), width), top: 0 });
    } else if (event.key === "+" && this.#options.onZoom) {
      // The time under the cursor stays there.
      this.#options.onZoom([plot.posToVal(left * 0.75, "x"), plot.posToVal(left * 0.75 + width / 4, "x")]);
    } else {
      return;
    }
    event.preventDefault();
  }

  #getSize() {
    return { width: Math.max(this.#element.clientWidth, 100), height: HEIGHT };
  }

  /**
   * @param {Line[]} lines
   * @returns {import("uplot").Options}
   */
  #createOptions(lines) {
    const { formatX, formatY, formatRightY, maxY, onZoom } = this.#options;
    /** @type {(limit?: number) => import("uplot").Scale} */
    const createScale = (limit) => ({ range: (_plot, _min, max) => [0, limit ?? (max || 1) * 1.08] });
    /** @type {(format: (value: number) => string) => import("uplot").Axis} */
    const createAxis = (format) => ({ ...AXIS_STYLE, size: 60, values: (_plot, ticks) => ticks.map((tick) => (tick === null ? "" : format(tick))) });
    /** @type {import("uplot").Axis} */
    const timeAxis = { ...AXIS_STYLE, space: 70, values: [[60, "{HH}:{mm}"], [0.001, "{HH}:{mm}:{ss}"]] };
    /** @type {import("uplot").Axis} */
    const timeoutAxis = { ...createAxis(formatX), filter: selectRoundTicks };
    return {
      ...this.#getSize(),
      padding: [8, formatRightY ? 0 : 16, 0, 0],
      scales: { x: { time: !!onZoom, distr: onZoom ? 1 : 3, range: () => this.#range }, y: createScale(maxY), right: createScale() },
      axes: [
        { ...(onZoom ? timeAxis : timeoutAxis), size: 26 },
        createAxis(formatY),
        ...(formatRightY ? [{ ...createAxis(formatRightY), scale: "right", side: 1, grid: { show: false } }] : []),
      ],
      series: [
        { label: onZoom ? "Time" : "Timeout", value: this.#createLegendValue(formatX) },
        ...lines.map((line) => ({
          label: line.label, stroke: line.color, width: 1.5, scale: line.isOnRightAxis ? "right" : "y",
          points: { show: true, size: 4, filter: onZoom ? listIsolatedIndexes : null },
          value: this.#createLegendValue(line.isOnRightAxis && formatRightY ? formatRightY : formatY),
        })),
      ],
      cursor: { y: false, drag: { x: !!onZoom, setScale: false }, sync: onZoom && { key: "time" } },
      hooks: { draw: [(plot) => this.#drawMarkers(plot)], setSelect: [(plot) => this.#zoomToSelection(plot)] },
    };
  }

  /**
   * Without a cursor, the legend of a time chart has the newest values.
   * @param {(value: number) => string} format
   * @returns {import("uplot").Series.Value}
   */
  #createLegendValue(format) {
    return (plot, value, seriesIndex, index) => {
      const shown = index === null && this.#options.onZoom ? plot.data[seriesIndex]?.at(-1) : value;
      return shown === null || shown === undefined ? "–" : format(shown);
    };
  }

  /** @param {import("uplot")} plot */
  #zoomToSelection(plot) {
    const { left, width } = plot.select;
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    if (width > 4) this.#options.onZoom?.([plot.posToVal(left, "x"), plot.posToVal(left + width, "x")]);
  }

  /** @param {import("uplot")} plot */
  #drawMarkers(plot) {
    const { ctx: context, bbox: box } = plot;
    const unit = devicePixelRatio;
    context.save();
    Object.assign(context, { strokeStyle: AXIS_STYLE.stroke, fillStyle: AXIS_STYLE.stroke, lineWidth: unit, textBaseline: "bottom" });
    context.font = `${11 * unit}px system-ui`;
    context.setLineDash([4 * unit, 4 * unit]);
    this.#markers.forEach(({ x, endX, label }, index) => {
      if (endX !== undefined) return this.#shadeInterval(plot, x, endX);
      if (x < this.#range[0] || x > this.#range[1]) return;
      const left = plot.valToPos(x, "x", true);
      context.beginPath();
      context.moveTo(left, box.top);
      context.lineTo(left, box.top + box.height);
      context.stroke();
      const isOnRight = left < box.left + box.width / 2;
      context.textAlign = isOnRight ? "left" : "right";
      context.fillText(label, left + (isOnRight ? 4 : -4) * unit, box.top + box.height - (4 + 14 * (index % 2)) * unit);
    });
    context.restore();
  }

  /**
   * @param {import("uplot")} plot
   * @param {number} startX
   * @param {number} endX
   */
  #shadeInterval(plot, startX, endX) {
    const { ctx: context, bbox: box } = plot;
    if (endX < this.#range[0] || startX > this.#range[1]) return;
    const left = plot.valToPos(Math.max(startX, this.#range[0]), "x", true);
    const right = plot.valToPos(Math.min(endX, this.#range[1]), "x", true);
    context.save();
    context.fillStyle = OUTAGE_COLOR;
    context.fillRect(left, box.top, Math.max(right - left, 2 * devicePixelRatio), box.height);
    context.restore();
  }
}

/**
 * Returns the indexes of the values between two gaps, which no line shows.
 * @param {import("uplot")} plot
 * @param {number} seriesIndex
 */
function listIsolatedIndexes(plot, seriesIndex) {
  const hasValue = (/** @type {number} */ index) => typeof plot.data[seriesIndex][index] === "number";
  return [...plot.data[0].keys()].filter((index) => hasValue(index) && !hasValue(index - 1) && !hasValue(index + 1));
}

/**
 * Keeps the ticks of a logarithmic axis that start with 1 and, if there is room, with 3.
 * @param {import("uplot")} plot
 * @param {number[]} ticks
 */
function selectRoundTicks(plot, ticks) {
  const pattern = plot.width < 500 ? /^10*$/ : /^[13]0*$/;
  return ticks.map((tick) => (pattern.test(String(tick)) ? tick : null));
}
