// The first page: totals, promises worst first, breaches, throttles, the fleet, refusals and other jobs.
// With `find`, it lists the jobs and hosts that match.

import { all, get, LARGEST_PAGE, NotFound, PROVISIONAL } from "./api.js";
import { badge, cautions, html, link, marks, note, section, table, tile } from "./dom.js";
import { allEvents, breachSection, eventTable } from "./events.js";
import {
  age,
  counted,
  failedShare,
  milliseconds,
  missRange,
  moment,
  number,
  percent,
  quantile,
  share,
  usageOf,
} from "./format.js";
import { heatMap } from "./heatmap.js";
import { hostState } from "./host.js";
import { jobState } from "./job.js";
import { teamSection } from "./team.js";

/** @type {(query: URLSearchParams, cluster: Promise<Cluster>) => Promise<HTMLElement[]>} */
export async function overviewPage(query, cluster) {
  /** @type {[Cluster, HTMLElement[], Fleet, Host[], JobSummary[], IncidentList]} */
  const [{ team }, teams, fleet, hosts, jobs, incidents] = await Promise.all([
    cluster,
    cluster.then(({ team }) => teamSection(team)),
    get(["fleet"]),
    all("hosts"),
    all("jobs"),
    get(["incidents"], PROVISIONAL),
  ]);
  const others = jobs.filter((job) => job.class !== "guaranteed");
  const wanted = query.get("find")?.trim();
  if (wanted) return found(wanted, team, fleet, jobs, hosts);
  // A silent host comes after those that are known to be over a target.
  const trouble = (/** @type {Host} */ host) => (usageOf(host) ? (host.usage?.worst_tail ?? 0) : 1);
  const isStuck = (/** @type {JobSummary} */ { state, batch, counts, ready, wanted }) =>
    batch ? counts.queued > 0 && counts.running === 0 : ready < wanted && !state.startsWith("stop");
  const urgency = (/** @type {JobSummary} */ job) =>
    4 * Number(isStuck(job)) + 2 * Number(job.state === "failed") + Number(job.throttled !== null);
  const job = team ? `job of ${team}` : "job";
  return [
    ...(team ? teams : []),
    totals(fleet, team),
    section("Promises, worst first", promiseTable(fleet.promises, `No ${job} has a promise yet.`)),
    ...markSection(jobs),
    breachSection(incidents),
    section("Throttled now", ...throttles(fleet, job)),
    section(
      "Hosts, worst first",
      ...heatMap(hosts, query.get("colour") ?? "tail"),
      hostTable(
        hosts.toSorted((a, b) => trouble(b) - trouble(a)),
        "None has joined yet.",
        5,
      ),
    ),
    section(
      "Recent refusals",
      eventTable("refusals", fleet.refusals, "None is among the cluster's newest events."),
      allEvents(`At most the last ten are listed${fleet.skipped_events ? `; ${fleet.skipped_events}` : ""}.`, {}),
    ),
    section(
      "Other jobs",
      jobTable(
        others.toSorted((a, b) => urgency(b) - urgency(a)),
        "There are none.",
      ),
    ),
    ...(team ? [] : teams),
  ];
}

/** Most quiet services are unproved, which needs nobody, so those come last.
 * @type {(jobs: JobSummary[]) => HTMLElement[]} */
function markSection(jobs) {
  const canWait = (/** @type {JobSummary} */ job) => Number(job.marks?.every((it) => it.label === "unproved"));
  const marked = jobs.filter((job) => job.marks).sort((a, b) => canWait(a) - canWait(b));
  const list = table(
    "marks",
    marked,
    { key: (job) => job.name, empty: "", first: 5 },
    { Service: (job) => link("job", job.name), Standing: (job) => html("span", {}, ...marks(job)) },
  );
  return marked.length > 0 ? [section("Deploys and replicas to watch", list)] : [];
}

/** @type {(typed: string, team: string | undefined, fleet: Fleet, jobs: JobSummary[], hosts: Host[]) => Promise<HTMLElement[]>} */
async function found(typed, team, { promises, refusals }, jobs, hosts) {
  const wanted = typed.toLowerCase();
  /** @type {[{jobs: JobSummary[], next?: string}, (Why & {job: string}) | null]} */
  const [ever, exact] = await Promise.all([
    get(["jobs"], { all: "true", limit: LARGEST_PAGE }),
    get(["jobs", typed, "why"], team ? { team } : {}).catch((error) =>
      error instanceof NotFound ? null : Promise.reject(error),
    ),
  ]);
  const known = new Map([...ever.jobs, ...jobs].map((job) => [job.name, job]));
  const unlisted = new Set([exact?.job, ...refusals.map((event) => event.job)].flatMap((name) => name ?? []));
  for (const name of known.keys()) unlisted.delete(name);
  for (const { job } of promises) known.delete(job);
  const cut = `Of the jobs that have ended, only those among the first ${number(LARGEST_PAGE)} names are found by a part of the name.`;
  const isExact = (/** @type {string} */ name) => `/${name.toLowerCase()}`.endsWith(`/${wanted}`);
  /** An exact name comes first, with or without its team.
   * @type {<T>(items: T[], names: (item: T) => string[]) => T[]} */
  const matching = (items, names) =>
    items
      .filter((item) => names(item).some((name) => name.toLowerCase().includes(wanted)))
      .sort((a, b) => Number(names(b).some(isExact)) - Number(names(a).some(isExact)));
  const labelled = (/** @type {Host} */ host) => [
    host.name,
    ...Object.entries(host.labels)
      .filter(([key]) => key !== "host" || wanted.includes("="))
      .map((label) => label.join("=")),
  ];
  return [
    section(
      "Promises found",
      promiseTable(
        matching(promises, (promise) => [promise.job]),
        "None matches.",
      ),
    ),
    section(
      "Other jobs found",
      jobTable(
        matching([...known.values()], (job) => [job.name]),
        "None matches.",
      ),
      ...(ever.next ? [note(cut)] : []),
    ),
    section(
      "Refused and unlisted jobs found",
      table(
        "unlisted",
        matching([...unlisted], (name) => [name]),
        { key: (name) => name, empty: "None has this name, and none of the last ten refusals matches." },
        { Job: (name) => link("job", name) },
      ),
    ),
    section("Hosts found", hostTable(matching(hosts, labelled), "None matches, by name or label.", 15)),
  ];
}

/** @type {(fleet: Fleet, team: string | undefined) => HTMLElement} */
function totals({ promises, harvest, hosts, tasks, committed, budget, leader }, team) {
  const [own, shared] = team ? [` for ${team}`, ", all teams"] : ["", ""];
  const count = (/** @type {string} */ state) => promises.filter((promise) => promise.state === state).length;
  const rest = ["over_rate", "unmeasured", "probation"]
    .filter(count)
    .map((state) => `${count(state)} ${state.replace("_", " ")}`);
  return html(
    "div",
    { class: "tiles" },
    tile(
      `Promises holding${own}`,
      `${count("holding")} of ${promises.length}`,
      [`${count("broken")} broken`, `${count("at_risk")} at risk`, ...rest].join(", "),
    ),
    tile(
      `Leftover CPU harvested${shared}`,
      percent(Math.min(harvest.best_effort_cpu, harvest.leftover_cpu), harvest.leftover_cpu),
      `${number(harvest.best_effort_cpu)} of ${number(harvest.leftover_cpu)} cores${hosts.stale > 0 ? " on the hosts that are heard" : ""}; ${counted(tasks.queued, "task")} queued`,
    ),
    tile(
      `CPU committed${shared}`,
      percent(committed.cpu, budget.cpu),
      `${counted(tasks.running, "task")} running; ${leader} leads`,
    ),
    tile(
      `Hosts${shared}`,
      number(hosts.total),
      `${hosts.throttled}${hosts.stale > 0 ? " known to be" : ""} throttling, ${hosts.stale} stale, ${hosts.lost} lost`,
    ),
  );
}

/** @type {(text: string) => (Node | string)[]} */
const withHostLinks = (text) =>
  text.split(/(?<=\btask \d+ on )([\w.-]*\w)/).map((part, at) => (at % 2 === 1 ? link("host", part) : part));

/** @type {(promises: PromiseStatus[], empty: string) => HTMLElement} */
const promiseTable = (promises, empty) =>
  table(
    "promises",
    promises,
    { key: (promise) => promise.job, empty, first: 10 },
    {
      Service: (promise) => link("job", promise.job),
      State: (promise) => badge(promise.state),
      Tail: ({ tail_ms, target_ms, quantile: which }) =>
        html(
          "span",
          {},
          html("meter", { value: (tail_ms ?? 0) / target_ms, low: 0.75, high: 0.99, optimum: 0 }),
          `${quantile(which)} ${milliseconds(tail_ms)} of ${milliseconds(target_ms)}`,
        ),
      Late: ({ measured }) => (measured?.late ? share(measured.late, measured.count) : ""),
      Failed: ({ measured }) => (measured?.failed || measured?.unread ? failedShare(measured) : ""),
      Missed: ({ measured }) => (measured?.misses?.most ? missRange(measured.misses) : ""),
      Source: ({ measured }) => measured?.source ?? "",
      Rate: (promise) => `${promise.unheard ? "unknown" : number(promise.rate)} of ${number(promise.promised_rate)}/s`,
      Ready: (promise) => `${promise.ready} of ${promise.wanted}`,
      Evidence: ({ reason, notes }) =>
        html("span", {}, ...withHostLinks(reason), ...cautions(notes.filter((note) => !reason.includes(note.cause)))),
    },
  );

/** @type {(fleet: Fleet, job: string) => HTMLElement[]} */
function throttles({ throttled, hosts }, job) {
  if (hosts.stale === 0) return [throttleTable(throttled, `No ${job} is held back.`)];
  const unknown = note(`Unknown on ${counted(hosts.stale, "stale host")}.`);
  return hosts.stale === hosts.total
    ? [unknown]
    : [throttleTable(throttled, `No ${job} on the hosts that are heard.`), unknown];
}

/** @type {(throttled: Throttled[], empty: string) => HTMLElement} */
const throttleTable = (throttled, empty) =>
  table(
    "throttled",
    throttled,
    { key: (held) => held.job, empty, first: 5 },
    {
      Job: (held) => link("job", held.job),
      Hosts: (held) => number(held.hosts),
      "Cores used there": (held) => number(held.cpu),
      "Least allowed": (held) => (held.allowed === 0 ? "frozen" : `${share(held.allowed, 1)} of its use`),
      "For the sake of": (held) => html("span", {}, ...held.protects.flatMap((job) => [link("job", job), " "])),
    },
  );

/** @type {(hosts: Host[], empty: string, first: number) => HTMLElement} */
const hostTable = (hosts, empty, first) =>
  table(
    "hosts",
    hosts,
    { key: (host) => host.name, empty, first },
    {
      Host: (host) => link("host", host.name),
      State: (host) => badge(hostState(host)),
      Tasks: (host) => number(host.tasks),
      Committed: (host) => `${number(host.committed.cpu)} of ${number((host.shrunk_to ?? host.budget).cpu)} cores`,
      "Worst tail": (host) =>
        usageOf(host)?.worst_tail ? `${percent(host.usage?.worst_tail ?? 0, 1)} of its target` : "",
      Data: age,
    },
  );

/** @type {(jobs: JobSummary[], empty: string) => HTMLElement} */
const jobTable = (jobs, empty) =>
  table(
    "jobs",
    jobs,
    { key: (job) => job.name, empty },
    {
      Job: (job) => link("job", job.name),
      State: (job) => badge(jobState(job)),
      Class: (job) => job.class,
      "Next run": (job) => (job.next_run ? moment(job.next_run) : ""),
      Tasks: ({ counts }) =>
        `${number(counts.running)} running, ${number(counts.queued)} queued, ${number(counts.succeeded)} succeeded, ${number(counts.failed)} failed`,
    },
  );
