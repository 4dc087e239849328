// One job: its requests now and over time, why it is as it is, its capacity, tasks, events and output.

import { get, NotFound, PROVISIONAL } from "./api.js";
import { callSection, likelyCause } from "./calls.js";
import { capacitySection } from "./capacity.js";
import { badge, caution, cautions, html, link, marks, note, section, table, tile } from "./dom.js";
import { allEvents, breachSection, eventTable } from "./events.js";
import { counted, failedShare, milliseconds, missRange, moment, number, quantile, SOURCES, share } from "./format.js";
import { latencySection } from "./latency.js";
import { outputSection } from "./output.js";
import { routeSection } from "./routes.js";
import { rolloutSection, versionSection } from "./versions.js";

// Tasks come oldest first, so those that still run are picked from many more.
const TASKS_READ = 2000;

/** @type {(job: JobSummary) => string} */
export const jobState = (job) => (job.throttled ? "throttled" : job.state);

/** @type {(name: string, query: URLSearchParams) => Promise<HTMLElement[]>} */
export async function jobPage(name, query) {
  /** @type {[Why, Job | null]} */
  const [why, job] = await Promise.all([
    get(["jobs", name, "why"]),
    get(["jobs", name], { limit: TASKS_READ, current_run: "true" }).catch((error) =>
      error instanceof NotFound ? null : Promise.reject(error),
    ),
  ]);
  const general = why.findings.filter(({ message }) => !job?.notes.some(({ cause }) => message.startsWith(cause)));
  const findings = general.map(({ host, message }) =>
    html("p", { class: "faint" }, ...(host ? [link("host", host), ": "] : []), message),
  );
  const explanation = section("Why", html("p", {}, why.summary), ...likelyCause(why), ...findings);
  const events = section(
    "Events",
    eventTable("events", why.events.toReversed(), "None are kept."),
    allEvents("These are the latest that explain it.", { job: name }),
  );
  // Only `why` knows of a job that was never admitted.
  if (!job) return [html("h1", {}, name, " ", badge("refused")), explanation, events];

  const [[latency, ...rest], output, versions] = await Promise.all([
    measurements(job, query),
    outputSection(name),
    versionSection(name),
  ]);
  const schedule = job.next_run
    ? [`runs on ${job.spec.schedule} (${job.spec.time_zone ?? "UTC"}), next at ${moment(job.next_run)}`]
    : [];
  const unheard = `The hosts of ${counted(job.unheard_tasks, "task")} are not heard, so their requests and throttles are unknown.`;
  const exposed = [job.spec.expose ?? []].flat().map(({ host, path }) => `exposed at ${host}${path ?? ""}`);
  const facts = [job.promise ?? job.class, `version ${job.version}`, job.state, ...schedule, ...exposed].join(" · ");
  return [
    html(
      "div",
      {},
      html(
        "h1",
        {},
        job.name,
        " ",
        badge(job.promise_state ?? jobState(job)),
        ...(job.refusal ? [" ", badge("refused", "latest change refused")] : []),
      ),
      note(facts),
      ...(job.unheard_tasks > 0 ? [caution(unheard)] : []),
      ...marks(job),
      ...cautions(job.notes),
    ),
    ...tiles(job),
    ...rolloutSection(job),
    ...(latency ? [latency] : []),
    explanation,
    ...callSection(job),
    ...rest,
    versions,
    section("Tasks", ...taskTable(job)),
    events,
    output,
  ];
}

/** The sections of a service whose requests are timed.
 * @type {(job: Job, query: URLSearchParams) => Promise<HTMLElement[]>} */
async function measurements(job, query) {
  if (job.class === "best-effort") return [];
  /** @type {[IncidentList, Capacity | null, HTMLElement]} */
  const [incidents, capacity, routes] = await Promise.all([
    get(["incidents"], { job: job.name, ...PROVISIONAL }),
    job.promise_state ? get(["jobs", job.name, "capacity"]) : null,
    routeSection(job.name, query),
  ]);
  const breaches = job.promise ? [breachSection(incidents)] : [];
  return [
    await latencySection(job, incidents.time, query),
    routes,
    ...breaches,
    ...(capacity ? [capacitySection(capacity)] : []),
  ];
}

/** @type {(job: Job) => HTMLElement[]} */
function tiles({ measured, unheard, throttled, promise }) {
  const all = [];
  if (unheard && promise) all.push(tile("Requests a second", "unknown", "the last 10 s were not all measured"));
  if (measured) {
    const { tails, count, seconds, late, failed, unread, misses, source, coverage } = measured;
    const partial = coverage < 1 ? `, ${share(coverage, 1)} coverage` : "";
    const period = coverage < 1 ? `the ${seconds} s that were heard` : `the last ${seconds} s`;
    all.push(
      ...tails.map((tail) =>
        tile(
          quantile(tail.quantile),
          milliseconds(tail.measured_ms),
          tail.target_ms ? `the target is ${milliseconds(tail.target_ms)}` : "nothing is promised",
        ),
      ),
      ...(promise ? [tile("Late", share(late, count), `${number(late)} in ${period}`)] : []),
      tile(
        "Failed",
        failedShare(measured),
        `${number(failed)}${unread > 0 ? `, and ${number(unread)} unread,` : ""} in ${period}`,
      ),
      ...(misses && misses.most > late + failed
        ? [tile("Missed in all", missRange(misses), "with its callers' misses, and at most what was not seen")]
        : []),
      tile("Requests a second", number(count / seconds), SOURCES[source] + partial),
    );
  }
  if (throttled) {
    const sake = throttled.protects.length > 0 ? `for the sake of ${throttled.protects.join(", ")}` : "";
    all.push(
      tile("Throttled on", counted(throttled.hosts, "host"), sake),
      tile(
        "Cores used there",
        number(throttled.cpu),
        throttled.allowed === 0 ? "frozen" : `held to ${share(throttled.allowed, 1)} of its use`,
      ),
    );
  }
  return all.length > 0 ? [html("div", { class: "tiles", "data-key": "tiles" }, ...all)] : [];
}

/** @type {(job: Job) => HTMLElement[]} */
function taskTable({ name, tasks, batch, next }) {
  const isOver = (/** @type {Task} */ task) => Number(task.state === "stopped" || task.state === "succeeded");
  const sorted = tasks.toSorted((first, second) => isOver(first) - isOver(second));
  const list = table(
    "tasks",
    sorted,
    { key: (task) => task.id, empty: "It has none." },
    {
      Task: (task) => `${task.id}`,
      Version: (task) => `${task.version ?? ""}`,
      Host: (task) => link("host", task.host),
      State: (task) => badge(task.ready && !batch ? "ready" : task.state),
      Cores: (task) => number(task.cpu),
      Restarts: (task) => `${task.restarts}`,
      Note: (task) => task.reason ?? "",
    },
  );
  return next
    ? [list, note(`Only its first ${number(TASKS_READ)} were read. \`tailbound status ${name} --all\` lists them all.`)]
    : [list];
}
