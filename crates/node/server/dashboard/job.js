// One job: its tail over time, why it is as it is, its tasks, events and output.

import { eventsOf, get } from "./api.js";
import { tailChart } from "./chart.js";
import { badge, choices, eventTable, html, link, note, section, table } from "./dom.js";
import { number } from "./format.js";

/** @type {Record<string, string>} */
const RANGES = { 120: "2 minutes", 900: "15 minutes", 3600: "1 hour" };
const POINTS = 300;
const MAX_ROWS = 25;

/** @type {(name: string, query: URLSearchParams) => Promise<HTMLElement[]>} */
export async function jobPage(name, query) {
  /** @type {[Job, Why, ClusterEvent[], Logs]} */
  const [job, why, events, logs] = await Promise.all([
    get(["jobs", name], { limit: MAX_ROWS }),
    get(["jobs", name, "why"]),
    eventsOf({ job: name }),
    get(["jobs", name, "logs"]),
  ]);
  const facts = [job.promise ?? job.class, `version ${job.version}`, job.state].join(" · ");
  const tasks = job.tasks.map((task) => [
    `${task.id}`,
    link("host", task.host),
    badge(task.ready ? "ready" : task.state),
    number(task.cpu),
    `${task.restarts}`,
    task.reason ?? "",
  ]);
  const output = logs.logs.map((log) => html("pre", {}, `── task ${log.task}\n${log.error ?? log.text.slice(-4000)}`));
  return [
    html("div", {}, html("h1", {}, job.name, " ", badge(job.promise_state ?? job.state)), note(facts)),
    ...(job.promise ? [await tails(name, events, query.get("range") ?? "")] : []),
    section("Why", html("p", {}, why.summary), ...why.findings.map((finding) => note(finding.message))),
    section("Events", eventTable(events.slice(-MAX_ROWS).reverse(), "None are kept.")),
    section("Tasks", table(["Task", "Host", "State", "Cores", "Restarts", "Note"], tasks, "It has none.")),
    section("Output", ...output),
  ];
}

/** @type {(name: string, events: ClusterEvent[], chosen: string) => Promise<HTMLElement>} */
async function tails(name, events, chosen) {
  const range = Object.hasOwn(RANGES, chosen) ? Number(chosen) : 120;
  const step = Math.ceil(range / POINTS);
  // The cluster's time, since the browser's clock may differ from it.
  /** @type {Fleet} */
  const { time } = await get(["fleet"]);
  const to = Math.ceil(time / step) * step;
  /** @type {{windows: LatencyWindow[]}} */
  const { windows } = await get(["jobs", name, "latency"], { from: to - range, to, step });
  const newest = windows.findLast((window) => window.count > 0);
  const charts = newest?.targets.flatMap((target) => tailChart(windows, target, events, [to - range, to])) ?? [];
  const dataAge = newest
    ? `The newest window with spans ended ${Math.max(0, time - newest.start - newest.seconds).toFixed(1)} s ago.`
    : "No spans arrived in this time.";
  return section("Tail against target", choices("range", RANGES, `${range}`), ...charts, note(dataAge));
}
