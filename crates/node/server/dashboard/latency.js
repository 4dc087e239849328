// A service's requests over time: its tail against each target, and the share that was late or failed.

import { changed } from "./address.js";
import { eventsOf, get, PROVISIONAL } from "./api.js";
import { Frame, logAxis, plainAxis, timeAxis } from "./chart.js";
import { badge, choices, html, legend, note, provisionalNote, section } from "./dom.js";
import { failedShare, length, milliseconds, moment, number, quantile, SOURCES, share } from "./format.js";

const RANGES = { 120: "2 min", 900: "15 min", 3600: "1 hour", 86400: "1 day", 604800: "1 week", 2592000: "30 days" };
const VIEWS = { requests: "Requests", callers: "Callers", spans: "Spans" };
const LONGEST = 40 * 86_400;
const POINTS = 300;
/** The newest seconds' measurements are still on their way. */
const ARRIVING_SECONDS = 2;
/** Enough for the marks of a chart. */
const EVENTS_READ = 1000;

/** @typedef {{windows: LatencyWindow[], events: ClusterEvent[], from: number, to: number, what: string}} Period */

/** @type {(ms: number) => string} */
const axisTime = (ms) => (ms >= 10_000 ? `${number(ms / 1000)} s` : milliseconds(ms));

/** @type {(window: LatencyWindow) => number} */
const missed = (window) => window.missed;

/** @type {(window: LatencyWindow) => string} */
const outcomes = (window) =>
  `${number(window.count)} requests, ${number(missed(window) - window.errors)} late, ${number(window.errors)} failed, coverage ${share(window.coverage, 1)}`;

/** @type {(period: Period, share: number) => Element[]} */
function tailChart({ windows, events, from, to, what }, ofQuantile) {
  const tailOf = (/** @type {LatencyWindow} */ window) =>
    window.targets.find((target) => target.quantile === ofQuantile)?.measured_ms ??
    (ofQuantile === 0.99 ? window.p99_ms : null);
  const targetOf = (/** @type {LatencyWindow} */ window) =>
    window.targets.find((target) => target.quantile === ofQuantile)?.target_ms ?? null;
  const tails = windows.flatMap((window) => tailOf(window) || []);
  const targets = new Set(windows.flatMap((window) => targetOf(window) ?? []));
  const values = [
    ...tails,
    ...windows.flatMap((window) => window.p50_ms || []),
    ...[...targets].flatMap((target) => [target / 4, target * 1.5]),
  ];
  const frame = new Frame(timeAxis(from, to), logAxis(Math.min(1, ...values), Math.max(2, ...values), axisTime), 250);
  const bands = windows.map((window) => {
    const kind = window.bad_seconds > 0 ? "breach" : window.coverage < 1 ? "partial" : "";
    return frame.bar(kind, window, `${moment(window.start)}: ${milliseconds(tailOf(window))}; ${outcomes(window)}`);
  });
  const marks = events.flatMap(({ kind, time, reason }) => {
    const mark = kind === "protected" ? "throttle" : kind === "submitted" ? "deploy" : null;
    return mark && time >= from && time <= to ? [frame.mark(mark, time, `${moment(time)}: ${reason ?? kind}`)] : [];
  });
  const name = quantile(ofQuantile);
  const lines = [frame.line("median", windows, (window) => window.p50_ms), frame.line("tail", windows, tailOf)];
  const target = frame.line("target", windows, targetOf);
  const promised = [...targets].map(milliseconds).join(" or ");
  /** @type {[string, string][]} */
  const targetKey = promised ? [[`target of ${promised}; shaded when missed`, "bad"]] : [];
  const extremes = `last ${milliseconds(tails.at(-1) ?? null)}, highest ${milliseconds(tails.length > 0 ? Math.max(...tails) : null)}`;
  return [
    frame.zoomable(frame.draw(`${name} over time`, ...bands, ...marks, target, ...lines)),
    legend([
      [`${name} of ${what}: ${extremes}`, "accent"],
      ["median", "faint"],
      ...targetKey,
      ["throttle", "warn"],
      ["deploy", "other"],
      ["data late or missing", "rule"],
    ]),
  ];
}

/** @type {(period: Period, job: Job) => Element[]} */
function missChart({ windows, from, to }, job) {
  const busy = windows.filter((window) => window.count > 0);
  const total = (/** @type {(window: LatencyWindow) => number} */ of) =>
    busy.reduce((sum, window) => sum + of(window), 0);
  const [count, failed, all] = [total((window) => window.count), total((window) => window.errors), total(missed)];
  const unread = windows.reduce((sum, window) => sum + window.unread, 0);
  const doubt = `How ${number(unread)} ended could not be seen, and they may have failed.`;
  const faults = job.promise ? "was late or failed" : "failed";
  if (all === 0) return [note(unread > 0 ? doubt : `None of these ${number(count)} ${faults}.`)];
  const most = Math.max(...busy.map((window) => missed(window) / window.count));
  const frame = new Frame(
    timeAxis(from, to),
    plainAxis(most, (value) => share(value, 1)),
    130,
  );
  const bars = busy.filter(missed).flatMap((window) => {
    const [errors, title] = [window.errors / window.count, `${moment(window.start)}: ${outcomes(window)}`];
    return [
      frame.bar("missed", window, title, [0, errors]),
      frame.bar("late", window, title, [errors, missed(window) / window.count]),
    ];
  });
  return [
    frame.zoomable(frame.draw("The share that was late or failed", ...bars)),
    legend([
      [`late: ${share(all - failed, count)} of ${number(count)}`, "warn"],
      [`failed: ${failedShare({ failed, unread, count })}`, "bad"],
    ]),
    ...(unread > 0 ? [note(doubt)] : []),
  ];
}

/** @type {(range: number, to: number, now: number) => HTMLElement} */
function controls(range, to, now) {
  const move = (/** @type {string} */ label, /** @type {number} */ seconds, /** @type {number} */ end) =>
    html("a", { href: changed({ range: Math.round(seconds), to: end >= now ? null : Math.round(end) }) }, label);
  return html(
    "nav",
    { class: "row" },
    move("← Earlier", range, to - range / 2),
    move("Later →", range, to + range / 2),
    move("Zoom in", Math.max(10, range / 2), to >= now ? to : to - range / 4),
    move("Zoom out", Math.min(LONGEST, range * 2), to + range / 2),
    move("Now", range, now),
  );
}

/** What `tailbound report` says of the period. The charts are drawn even while it has no answer.
 * @type {(job: Job, from: number, to: number) => Promise<HTMLElement[]>} */
async function verdict({ name, promise }, from, to) {
  if (!promise || to <= from) return [];
  try {
    /** @type {{promises: {in_words?: Mark}[]}} */
    const { promises } = await get(["report"], { job: name, from, to, ...PROVISIONAL });
    return promises
      .flatMap((it) => it.in_words ?? [])
      .map(({ label, reason }) => html("p", {}, "The promise in this period: ", badge(label), ` ${reason}`));
  } catch (error) {
    return [note(`Whether the promise was kept is unknown. ${error instanceof Error ? error.message : error}`)];
  }
}

/** `now` is the cluster's time, since the browser's clock may differ from it.
 * @type {(job: Job, now: number, query: URLSearchParams) => Promise<HTMLElement>} */
export async function latencySection(job, now, query) {
  const range = Math.min(LONGEST, Math.max(10, Math.round(Number(query.get("range"))) || 120));
  // Old seconds are kept as minutes and hours, which a step of whole ones never splits.
  const unit = [3600, 60, 1].find((seconds) => range / POINTS > seconds / 2) ?? 1;
  const step = Math.ceil(range / POINTS / unit) * unit;
  const end = Math.max(LONGEST, Math.min(now, Number(query.get("to")) || now));
  const to = Math.ceil(end / step) * step;
  const from = to - Math.ceil(range / step) * step;
  const view = Object.keys(VIEWS).find((it) => it === query.get("source")) ?? "requests";
  const what = view === "callers" ? "routed requests" : view;
  /** @type {[{windows: LatencyWindow[], provisional?: string}, ClusterEvent[], HTMLElement[]]} */
  const [latency, events, judged] = await Promise.all([
    get(["jobs", job.name, "latency"], { from, to: Math.min(to, Math.floor(now)), step, source: view, ...PROVISIONAL }),
    eventsOf({ job: job.name }, EVENTS_READ),
    verdict(job, from, Math.min(to, Math.floor(now) - ARRIVING_SECONDS)),
  ]);
  const windows = latency.windows;
  const newest = windows.findLast((window) => window.count > 0);
  const quantiles = new Set(windows.flatMap((window) => window.targets.map((target) => target.quantile)));
  const period = { windows, events, from, to, what };
  const sources = new Set(windows.flatMap((window) => window.source ?? []));
  const source = sources.size > 1 ? "mixed" : (newest?.source ?? "spans");
  const timing =
    {
      spans: "Spans leave out any wait before the handler",
      callers: "Routers and gateways timed these, with the network and any retries, to the start of the answer",
    }[view] ?? `Requests were ${SOURCES[source]}`;
  const age =
    newest && end === now ? ` The newest ended ${length(Math.max(0, now - newest.start - newest.seconds))} ago.` : "";
  const isWhole =
    windows.every((window) => window.coverage >= 1 || window.start + window.seconds > now - ARRIVING_SECONDS) &&
    !(end === now && job.unheard);
  const none =
    isWhole && !latency.provisional
      ? `No ${what} arrived.`
      : `Unknown: no ${what} were counted, but this time was not all measured.`;
  const charts = newest
    ? [
        ...[...(quantiles.size > 0 ? quantiles : [0.99])].flatMap((it) => tailChart(period, it)),
        ...missChart(period, job),
      ]
    : [];
  return section(
    "Latency",
    html(
      "div",
      { class: "row spread" },
      choices("range", RANGES, `${range}`),
      controls(range, end, now),
      choices("source", VIEWS, view),
    ),
    note(`${moment(from)} to ${moment(to)}. ${newest ? `${timing}.${age} Drag across a chart to zoom.` : none}`),
    ...provisionalNote(latency.provisional),
    ...judged,
    ...charts,
  );
}
