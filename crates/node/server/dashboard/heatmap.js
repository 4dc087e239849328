// One square for each host, drawn on a canvas so that tens of thousands stay fast.

import { choices, html, legend, note } from "./dom.js";
import { age, number, percent } from "./format.js";

const WIDTH = 1200;
const MAX_HEIGHT = 260;
const [STALE, EMPTY, THROTTLED] = ["#3a3f4a", "#c9ced6", "#111"];

/** @typedef {{label: string, of: (host: Host) => number | null, steps: [below: number, colour: string, label: string][]}} Measure */

/** @type {Measure["steps"]} */
const SHARES = [
  [0.25, "#d3e3f8", "under 25%"],
  [0.5, "#94bbee", "under 50%"],
  [0.75, "#4f8ddf", "under 75%"],
  [Infinity, "#1b55ad", "more"],
];

/** @type {Record<string, Measure> & {tail: Measure}} */
const MEASURES = {
  tail: {
    label: "Worst tail",
    of: (host) => host.usage?.worst_tail ?? null,
    steps: [
      [0.5, "#9fd8c0", "under half its target"],
      [0.9, "#3f9f86", "under 90%"],
      [1, "#f0b03c", "at risk"],
      [Infinity, "#d12f2f", "over target"],
    ],
  },
  committed: { label: "CPU committed", of: (host) => host.committed.cpu / host.budget.cpu, steps: SHARES },
  harvest: {
    label: "CPU used by best-effort work",
    of: (host) => (host.usage ? host.usage.best_effort_cpu / host.budget.cpu : null),
    steps: SHARES,
  },
};

/** @type {(host: Host, measure: Measure) => string} */
function colourOf(host, measure) {
  if (host.measurement_age_ms === null || host.measurement_age_ms > 3000) return STALE;
  const value = measure.of(host);
  return measure.steps.find(([below]) => value !== null && value < below)?.[1] ?? EMPTY;
}

/** @type {(host: Host) => string} */
function describe(host) {
  const tail = host.usage?.worst_tail;
  const facts = [
    `${number(host.committed.cpu)} of ${number(host.budget.cpu)} cores committed`,
    tail ? `worst tail at ${percent(tail, 1)} of its target` : "no measured service",
    age(host),
    ...(host.throttled ? ["throttling"] : []),
  ];
  return `${host.name}: ${facts.join(", ")}`;
}

/** @type {(hosts: Host[], chosen: string) => HTMLElement[]} */
export function heatMap(hosts, chosen) {
  const measure = MEASURES[chosen] ?? MEASURES.tail;
  hosts.sort((a, b) => byName.compare(a.name, b.name));
  const size = Math.max(4, Math.min(40, Math.floor(Math.sqrt((WIDTH * MAX_HEIGHT) / Math.max(1, hosts.length)))));
  const columns = Math.floor(WIDTH / size);
  const height = size * Math.ceil(hosts.length / columns);
  const canvas = html("canvas", {
    width: 2 * WIDTH,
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
    pen.fillStyle = colourOf(host, measure);
    pen.fillRect(x, y, side, side);
    pen.fillStyle = THROTTLED;
    if (host.throttled) pen.fillRect(x + side / 3, y + side / 3, side / 3, side / 3);
  });

  const caption = note("Point at a host for its figures, and click for its page.");
  const hostAt = (/** @type {MouseEvent} */ event) => {
    const cell = (size * canvas.clientWidth) / WIDTH;
    return hosts[Math.floor(event.offsetY / cell) * columns + Math.min(columns - 1, Math.floor(event.offsetX / cell))];
  };
  canvas.addEventListener("mousemove", (event) => {
    const host = hostAt(event);
    if (host) caption.textContent = describe(host);
  });
  canvas.addEventListener("click", (event) => {
    const host = hostAt(event);
    if (host) location.hash = `#/host/${host.name}`;
  });
  const labels = Object.fromEntries(Object.entries(MEASURES).map(([name, { label }]) => [name, label]));
  /** @type {[string, string][]} */
  const steps = measure.steps.map(([, colour, label]) => [label, colour]);
  const keys = legend([...steps, ["nothing to measure", EMPTY], ["stale", STALE], ["dot: throttling", THROTTLED]]);
  return [choices("colour", labels, chosen), canvas, keys, caption];
}

const byName = new Intl.Collator("en", { numeric: true });
