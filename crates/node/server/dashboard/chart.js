// A service's tail against one target over time, on a logarithmic scale.

import { legend, svg } from "./dom.js";
import { clock, milliseconds, number, quantile } from "./format.js";

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [1200, 270, 64, 1165, 18, 244];

/**
 * @param {LatencyWindow[]} windows
 * @param {TargetCount} target
 * @param {ClusterEvent[]} events
 * @param {[from: number, to: number]} range
 * @returns {Element[]}
 */
export function tailChart(windows, target, events, [from, to]) {
  const tailOf = (/** @type {LatencyWindow} */ window) =>
    window.targets.find((other) => other.quantile === target.quantile)?.measured_ms ?? null;
  const values = windows
    .flatMap((window) => [tailOf(window), window.p50_ms])
    .flatMap((value) => (value ? [value] : []));
  const low = Math.floor(Math.log10(Math.min(target.target_ms / 4, ...values)));
  const high = Math.ceil(Math.log10(Math.max(target.target_ms * 1.5, ...values)));
  const x = (/** @type {number} */ time) => LEFT + ((RIGHT - LEFT) * (Math.max(time, from) - from)) / (to - from);
  const y = (/** @type {number} */ ms) => BOTTOM - ((BOTTOM - TOP) * (Math.log10(ms) - low)) / (high - low);

  /** @type {(kind: string, of: (window: LatencyWindow) => number | null) => SVGElement} */
  const line = (kind, of) => {
    // The pen lifts where nothing was measured, so that a gap does not read as a value.
    let end = Number.NaN;
    const points = windows.map((window) => {
      const value = of(window);
      if (!value) return "";
      const joined = end === window.start;
      end = window.start + window.seconds;
      return `${joined ? "L" : "M"}${x(window.start + window.seconds / 2)} ${y(value)}h0`;
    });
    return svg("path", { class: kind, d: points.join("") });
  };

  const bands = windows.map((window) => {
    const kind = window.bad_seconds > 0 ? "breach" : window.coverage < 1 ? "partial" : "";
    const box = {
      x: x(window.start),
      y: TOP,
      width: x(window.start + window.seconds) - x(window.start),
      height: BOTTOM - TOP,
    };
    const facts = `${clock(window.start)}: ${milliseconds(tailOf(window))} over ${number(window.count)} requests, coverage ${number(window.coverage)}`;
    return svg("rect", { ...box, class: kind, fill: "transparent" }, svg("title", {}, facts));
  });

  const marks = events
    .filter((event) => event.time >= from)
    .flatMap((event) => {
      const [at, title] = [x(Math.min(event.time, to)), svg("title", {}, `${clock(event.time)}: ${event.reason}`)];
      if (event.kind === "protected") return [svg("path", { class: "throttle", d: `M${at} ${TOP}l-6 -11h12z` }, title)];
      return event.kind === "submitted" ? [svg("path", { class: "deploy", d: `M${at} ${TOP}V${BOTTOM}` }, title)] : [];
    });

  const decades = Array.from({ length: high - low + 1 }, (_, step) => 10 ** (low + step)).flatMap((ms) => [
    svg("path", { class: "grid", d: `M${LEFT} ${y(ms)}H${RIGHT}` }),
    svg("text", { x: LEFT - 8, y: y(ms) + 4, "text-anchor": "end" }, milliseconds(ms)),
  ]);
  const times = Array.from({ length: 7 }, (_, step) => from + ((to - from) * step) / 6).map((time) =>
    svg("text", { x: x(time), y: HEIGHT - 6, "text-anchor": "middle" }, clock(time)),
  );
  const name = quantile(target.quantile);
  return [
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${name} over time` },
      ...decades,
      ...times,
      ...bands,
      ...marks,
      svg("path", { class: "target", d: `M${LEFT} ${y(target.target_ms)}H${RIGHT}` }),
      line("median", (window) => window.p50_ms),
      line("tail", tailOf),
    ),
    legend([
      [`${name} of spans`, "var(--accent)"],
      ["median", "var(--faint)"],
      [`target of ${milliseconds(target.target_ms)}, shaded when over`, "var(--bad)"],
      ["throttle", "var(--warn)"],
      ["deploy", "var(--other)"],
      ["data late or missing", "var(--rule)"],
    ]),
  ];
}
