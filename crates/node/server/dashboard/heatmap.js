// One square for each host, drawn on a canvas so that tens of thousands stay fast.

import { drawingWidth } from "./chart.js";
import { choices, html, legend, note } from "./dom.js";
import { age, number, percent, usageOf } from "./format.js";

const MAX_HEIGHT = 260;
const HINT = "Point at a host for its figures, and click for its page.";
/** The host under the pointer, whose figures must follow each refresh. */
let pointed = "";

/** @typedef {{label: string, of: (host: Host) => number | null, steps: [below: number, kind: string, label: string][]}} Measure */

/** @type {Measure["steps"]} */
const SHARES = [
  [0.25, "quarter", "under 25%"],
  [0.5, "half", "under 50%"],
  [0.75, "most", "under 75%"],
  [Infinity, "full", "more"],
];

/** @type {Record<string, Measure> & {tail: Measure}} */
const MEASURES = {
  tail: {
    label: "Worst tail",
    of: (host) => host.usage?.worst_tail ?? null,
    steps: [
      [0.5, "calm", "under half its target"],
      [0.9, "busy", "under 90%"],
      [1, "risky", "at risk"],
      [Infinity, "over", "over target"],
    ],
  },
  committed: {
    label: "CPU committed",
    of: (host) => host.committed.cpu / (host.shrunk_to ?? host.budget).cpu,
    steps: SHARES,
  },
  harvest: {
    label: "CPU used by best-effort work",
    of: (host) => (host.usage ? host.usage.best_effort_cpu / (host.shrunk_to ?? host.budget).cpu : null),
    steps: SHARES,
  },
};

/** @type {(host: Host, measure: Measure) => string} */
function kindOf(host, measure) {
  if (!usageOf(host)) return "stale";
  const value = measure.of(host);
  return measure.steps.find(([below]) => value !== null && value < below)?.[1] ?? "empty";
}

/** @type {(host: Host) => string} */
function describe(host) {
  const tail = usageOf(host)?.worst_tail;
  const facts = [
    `${number(host.committed.cpu)} of ${number((host.shrunk_to ?? host.budget).cpu)} cores committed`,
    tail ? `worst tail at ${percent(tail, 1)} of its target` : "no measured service",
    age(host),
    ...(host.throttled ? ["throttling"] : []),
  ];
  return `${host.name}: ${facts.join(", ")}`;
}

/** @type {(hosts: Host[], chosen: string) => HTMLElement[]} */
export function heatMap(hosts, chosen) {
  const measure = (Object.hasOwn(MEASURES, chosen) && MEASURES[chosen]) || MEASURES.tail;
  const [width, style] = [drawingWidth(), getComputedStyle(document.body)];
  hosts = hosts.toSorted((a, b) => byName.compare(a.name, b.name));
  const size = Math.max(4, Math.min(28, Math.floor(Math.sqrt((width * MAX_HEIGHT) / Math.max(1, hosts.length)))));
  const columns = Math.floor(width / size);
  const height = size * Math.ceil(hosts.length / columns);
  const canvas = html("canvas", {
    width: 2 * width,
    height: 2 * height,
    role: "img",
    "aria-label": `${hosts.length} hosts`,
  });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.scale(2, 2);
  hosts.forEach((host, position) => {
    const [x, y, side] = [
      (position % columns) * size,
      Math.floor(position / columns) * size,
      size - Math.ceil(size / 12),
    ];
    pen.fillStyle = style.getPropertyValue(`--${kindOf(host, measure)}`);
    pen.fillRect(x, y, side, side);
    pen.fillStyle = style.getPropertyValue("--dot");
    if (host.throttled) pen.fillRect(x + side / 3, y + side / 3, side / 3, side / 3);
  });

  const captionOf = (/** @type {Host | undefined} */ host) => (host ? describe(host) : HINT);
  const caption = note(captionOf(hosts.find((host) => host.name === pointed)));
  const hostAt = (/** @type {MouseEvent} */ event) => {
    const cell = (size * /** @type {Element} */ (event.target).clientWidth) / width;
    return hosts[Math.floor(event.offsetY / cell) * columns + Math.min(columns - 1, Math.floor(event.offsetX / cell))];
  };
  canvas.onmousemove = (event) => {
    const [host, shown] = [hostAt(event), /** @type {Element} */ (event.target).nextElementSibling];
    pointed = host?.name ?? "";
    if (shown) shown.textContent = captionOf(host);
  };
  canvas.onclick = (event) => {
    const host = hostAt(event);
    if (host) location.hash = `#/host/${host.name}`;
  };
  const labels = Object.fromEntries(Object.entries(MEASURES).map(([name, { label }]) => [name, label]));
  /** @type {[string, string][]} */
  const steps = measure.steps.map(([, kind, label]) => [label, kind]);
  const keys = legend([...steps, ["nothing to measure", "empty"], ["stale", "stale"], ["dot: throttling", "dot"]]);
  return [choices("colour", labels, chosen), keys, canvas, caption];
}

const byName = new Intl.Collator("en", { numeric: true });
