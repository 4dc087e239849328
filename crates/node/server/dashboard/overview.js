// The first page: totals, promises worst first, the fleet, refusals and other jobs.

import { allHosts, get } from "./api.js";
import { badge, eventTable, html, link, note, section, table, tile } from "./dom.js";
import { counted, milliseconds, number, percent, quantile } from "./format.js";
import { heatMap } from "./heatmap.js";

const MAX_ROWS = 25;

/** @type {(query: URLSearchParams) => Promise<HTMLElement[]>} */
export async function overviewPage(query) {
  /** @type {[Fleet, Host[], {jobs: JobSummary[]}]} */
  const [fleet, hosts, { jobs }] = await Promise.all([get(["fleet"]), allHosts(), get(["jobs"], { limit: 1000 })]);
  const shown = query.has("all") ? fleet.promises : fleet.promises.slice(0, MAX_ROWS);
  const more =
    shown.length < fleet.promises.length ? [html("a", { href: "#/?all" }, `Show all ${fleet.promises.length}`)] : [];
  const others = jobs.filter((job) => job.class !== "guaranteed");
  return [
    totals(fleet),
    section("Promises, worst first", promiseTable(shown), ...more),
    section("Hosts", ...heatMap(hosts, query.get("colour") ?? "tail")),
    section("Recent refusals", eventTable(fleet.refusals, "Nothing was refused lately.")),
    section(
      "Other jobs",
      jobTable(others.slice(0, MAX_ROWS)),
      ...(others.length > MAX_ROWS ? [note("`tailbound status` lists them all.")] : []),
    ),
  ];
}

/** @type {(fleet: Fleet) => HTMLElement} */
function totals({ promises, harvest, hosts, tasks, committed, budget, leader }) {
  const count = (/** @type {string} */ state) => promises.filter((promise) => promise.state === state).length;
  return html(
    "div",
    { class: "tiles" },
    tile(
      "Promises holding",
      `${count("holding")} of ${promises.length}`,
      `${count("broken")} broken, ${count("at_risk")} at risk`,
    ),
    tile(
      "Leftover CPU harvested",
      percent(Math.min(harvest.best_effort_cpu, harvest.leftover_cpu), harvest.leftover_cpu),
      `${number(harvest.best_effort_cpu)} of ${number(harvest.leftover_cpu)} cores; ${counted(tasks.queued, "task")} queued`,
    ),
    tile(
      "CPU committed",
      percent(committed.cpu, budget.cpu),
      `${counted(tasks.running, "task")} running; ${leader} leads`,
    ),
    tile("Hosts", number(hosts.total), `${hosts.throttled} throttling, ${hosts.stale} stale, ${hosts.lost} lost`),
  );
}

/** @type {(promises: PromiseStatus[]) => HTMLElement} */
function promiseTable(promises) {
  const rows = promises.map((promise) => [
    link("job", promise.job),
    badge(promise.state),
    html(
      "span",
      {},
      html("meter", { value: (promise.tail_ms ?? 0) / promise.target_ms, low: 0.75, high: 0.99, optimum: 0 }),
      `${quantile(promise.quantile)} ${milliseconds(promise.tail_ms)} of ${milliseconds(promise.target_ms)}`,
    ),
    `${number(promise.rate)} of ${number(promise.promised_rate)}`,
    `${promise.ready} of ${promise.wanted}`,
    promise.reason,
  ]);
  return table(
    ["Service", "State", "Tail", "Requests a second", "Ready", "Evidence"],
    rows,
    "No job has a promise yet.",
  );
}

/** @type {(jobs: JobSummary[]) => HTMLElement} */
function jobTable(jobs) {
  const rows = jobs.map(({ name, state, counts, class: kind }) => [
    link("job", name),
    badge(state),
    kind,
    `${counts.running} running, ${counts.queued} queued, ${counts.succeeded} succeeded, ${counts.failed} failed`,
  ]);
  return table(["Job", "State", "Class", "Tasks"], rows, "There are none.");
}
