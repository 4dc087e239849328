// The frame of a chart, and what is drawn in it.

import { changed } from "./address.js";
import { legend, svg } from "./dom.js";
import { tick } from "./format.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [66, 30, 16, 24];
const SHORTEST_ZOOM_SECONDS = 10;

/** @typedef {{low: number, high: number, ticks: number[], label: (value: number) => string, log?: boolean}} Axis */
/** @typedef {{start: number, seconds: number}} Stretch */

/** The pixels inside a section, so that text is drawn at its own size on any screen.
 * @returns {number} */
export const drawingWidth = () => Math.min(1198, document.documentElement.clientWidth - (innerWidth > 720 ? 82 : 38));

/** @type {(least: number, most: number, label: Axis["label"]) => Axis} */
export function logAxis(least, most, label) {
  const [low, high] = [Math.floor(Math.log10(least)), Math.ceil(Math.log10(most))];
  const ticks = Array.from({ length: high - low + 1 }, (_, step) => 10 ** (low + step));
  return { low: 10 ** low, high: 10 ** high, ticks, label, log: true };
}

/** From 0, in up to four round steps.
 * @type {(most: number, label: Axis["label"]) => Axis} */
export function plainAxis(most, label) {
  const unit = 10 ** Math.floor(Math.log10(most / 4));
  const step = unit * ([1, 2, 5].find((factor) => 4 * unit * factor >= most) ?? 10);
  const ticks = Array.from({ length: Math.ceil(most / step) + 1 }, (_, count) => count * step);
  return { low: 0, high: ticks.at(-1) ?? 1, ticks, label };
}

/** @type {(from: number, to: number) => Axis} */
export function timeAxis(from, to) {
  const steps = drawingWidth() > 700 ? 6 : 2;
  const ticks = Array.from({ length: steps + 1 }, (_, step) => from + ((to - from) * step) / steps);
  return { low: from, high: to, ticks, label: (time) => tick(time, to - from) };
}

/** @type {(axis: Axis, value: number) => number} */
function shareOf({ low, high, log }, value) {
  const scale = log ? Math.log10 : Number;
  return (scale(Math.min(Math.max(value, low), high)) - scale(low)) / (scale(high) - scale(low));
}

/** One bar and its legend. Each part is an amount, a label and the kind of its key.
 * @type {(name: string, parts: [number, string, string][], whole?: number) => Element[]} */
export function stackedBar(name, parts, whole = parts.reduce((sum, [amount]) => sum + amount, 0)) {
  const shown = parts.filter(([amount]) => amount > 0);
  let filled = 0;
  const boxes = shown.map(([amount, label, kind]) => {
    const [x, width] = [filled, amount].map((part) => `${(100 * part) / whole}%`);
    filled += amount;
    const box = { class: `part key-${kind}`, x: x ?? 0, width: width ?? 0, height: "100%" };
    return svg("rect", box, svg("title", {}, label));
  });
  const keys = legend(shown.map(([, label, kind]) => [label, kind]));
  return shown.length > 0 ? [svg("svg", { class: "stack", role: "img", "aria-label": name }, ...boxes), keys] : [];
}

/** Where a drag began, which outlasts a refresh of the chart.
 * @type {number | null} */
let dragFrom = null;

export class Frame {
  /** @param {Axis} across @param {Axis} up @param {number} height */
  constructor(across, up, height) {
    this.across = across;
    this.up = up;
    this.width = drawingWidth();
    this.height = height;
  }

  /** @param {number} value */
  x(value) {
    return LEFT + (this.width - LEFT - RIGHT) * shareOf(this.across, value);
  }

  /** @param {number} value */
  y(value) {
    return this.height - BOTTOM - (this.height - BOTTOM - TOP) * shareOf(this.up, value);
  }

  /**
   * The pen lifts where nothing was measured, so that a gap does not read as a value.
   * @template {Stretch} S
   * @param {string} kind @param {S[]} stretches @param {(stretch: S) => number | null} of
   */
  line(kind, stretches, of) {
    let end = Number.NaN;
    const points = stretches.map((stretch) => {
      const value = of(stretch);
      if (value === null) return "";
      const joined = end === stretch.start;
      end = stretch.start + stretch.seconds;
      return `${joined ? "L" : "M"}${this.x(stretch.start + stretch.seconds / 2)} ${this.y(value)}h0`;
    });
    return svg("path", { class: kind, d: points.join("") });
  }

  /** @param {string} kind @param {Stretch} stretch @param {string} title */
  bar(kind, { start, seconds }, title, [low, high] = [this.up.low, this.up.high]) {
    const [x, y] = [this.x(start), this.y(high)];
    const box = { x, y, width: this.x(start + seconds) - x, height: this.y(low) - y };
    return svg("rect", { ...box, class: kind, fill: "transparent" }, ...(title ? [svg("title", {}, title)] : []));
  }

  /** @param {string} kind @param {number} value */
  level(kind, value) {
    return svg("path", { class: kind, d: `M${LEFT} ${this.y(value)}H${this.width - RIGHT}` });
  }

  /** @param {"deploy" | "throttle"} kind @param {number} at @param {string} title */
  mark(kind, at, title) {
    const shape = kind === "throttle" ? "l-6 -11h12z" : `V${this.height - BOTTOM}`;
    return svg("path", { class: kind, d: `M${this.x(at)} ${TOP}${shape}` }, svg("title", {}, title));
  }

  /** @param {string} name @param {...SVGElement} parts */
  draw(name, ...parts) {
    const { across, up, width, height } = this;
    const levels = up.ticks.flatMap((value) => [
      this.level("grid", value),
      svg("text", { x: LEFT - 8, y: this.y(value) + 4, "text-anchor": "end" }, up.label(value)),
    ]);
    const labels = across.ticks.map((value) =>
      svg(
        "text",
        { x: this.x(value), y: height - 6, "text-anchor": value === across.high ? "end" : "middle" },
        across.label(value),
      ),
    );
    const frame = { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": name };
    return svg("svg", frame, ...levels, ...labels, ...parts);
  }

  /** Lets a drag across `chart` choose the period.
   * @param {SVGElement} chart */
  zoomable(chart) {
    const { low, high } = this.across;
    const timeAt = (/** @type {PointerEvent} */ event) => {
      const { left, width } = /** @type {Element} */ (event.currentTarget).getBoundingClientRect();
      const share = (((event.clientX - left) * this.width) / width - LEFT) / (this.width - LEFT - RIGHT);
      return low + (high - low) * Math.min(1, Math.max(0, share));
    };
    const brush = (/** @type {PointerEvent} */ event) => {
      const [from, to] = [dragFrom ?? timeAt(event), timeAt(event)];
      const stretch = { start: Math.min(from, to), seconds: Math.abs(to - from) };
      /** @type {Element} */ (event.currentTarget).querySelector(".brush")?.replaceWith(this.bar("brush", stretch, ""));
      return stretch;
    };
    chart.onpointerdown = (event) => {
      dragFrom = timeAt(event);
      /** @type {Element} */ (event.currentTarget).setPointerCapture(event.pointerId);
    };
    chart.onpointermove = (event) => dragFrom !== null && brush(event);
    chart.onpointercancel = (event) => {
      dragFrom = null;
      brush(event);
    };
    chart.onpointerup = (event) => {
      const { start, seconds } = brush(event);
      dragFrom = null;
      const range = Math.max(SHORTEST_ZOOM_SECONDS, Math.ceil(seconds));
      if (seconds > (high - low) / 100) location.hash = changed({ range, to: Math.ceil(start + seconds) });
    };
    chart.classList.add("zoomable");
    chart.append(this.bar("brush", { start: low, seconds: 0 }, ""));
    return chart;
  }
}
