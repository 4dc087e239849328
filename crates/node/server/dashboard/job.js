// One job: its tail over time, why it is as it is, its tasks, events and output.

import { eventsOf, get, NotFound } from "./api.js";
import { tailChart } from "./chart.js";
import { badge, choices, eventTable, html, link, note, section, table } from "./dom.js";
import { number } from "./format.js";

/** @type {Record<string, string>} */
const RANGES = { 120: "2 minutes", 900: "15 minutes", 3600: "1 hour" };
const POINTS = 300;
const MAX_ROWS = 25;
// Tasks come oldest first, so those that still run are picked from many more.
const TASKS_READ = 1000;

/** @type {(name: string, query: URLSearchParams) => Promise<HTMLElement[]>} */
export async function jobPage(name, query) {
  /** @type {Why} */
  const why = await get(["jobs", name, "why"]);
  const findings = why.findings.map(({ host, message }) => note(host ? `${host}: ${message}` : message));
  const explanation = [
    section("Why", html("p", {}, why.summary), ...findings),
    section("Events", eventTable(why.events.toReversed(), "None are kept.")),
  ];
  /** @type {[Job, Logs] | null} */
  const found = await Promise.all([get(["jobs", name], { limit: TASKS_READ }), get(["jobs", name, "logs"])]).catch(
    (error) => (error instanceof NotFound ? null : Promise.reject(error)),
  );
  // Only `why` knows of a job that was never admitted.
  if (!found) return [html("h1", {}, name, " ", badge("refused")), ...explanation];

  const [job, { logs }] = found;
  const facts = [job.promise ?? job.class, `version ${job.version}`, job.state].join(" · ");
  const output = logs
    .filter((log) => log.error ?? log.text)
    .map((log) => html("pre", {}, `── task ${log.task}\n${log.error ?? log.text.slice(-4000)}`));
  return [
    html("div", {}, html("h1", {}, job.name, " ", badge(job.promise_state ?? job.state)), note(facts)),
    ...(job.promise ? [await tails(name, await eventsOf({ job: name }), query.get("range") ?? "")] : []),
    ...explanation,
    section("Tasks", taskTable(job)),
    section("Output", ...(output.length > 0 ? output : [note("It has printed nothing.")])),
  ];
}

/** @type {(job: Job) => HTMLElement} */
function taskTable({ tasks, batch }) {
  const isOver = (/** @type {Task} */ task) => Number(task.state === "stopped" || task.state === "succeeded");
  const shown = tasks.toSorted((first, second) => isOver(first) - isOver(second)).slice(0, MAX_ROWS);
  const rows = shown.map((task) => [
    `${task.id}`,
    link("host", task.host),
    badge(task.ready && !batch ? "ready" : task.state),
    number(task.cpu),
    `${task.restarts}`,
    task.reason ?? "",
  ]);
  return table(["Task", "Host", "State", "Cores", "Restarts", "Note"], rows, "It has none.");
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
