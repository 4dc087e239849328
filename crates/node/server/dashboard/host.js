// One host: its books, its use and its services' tails over time, its tasks and its events.

import { eventsOf, get } from "./api.js";
import { Frame, plainAxis, timeAxis } from "./chart.js";
import { badge, html, legend, link, note, section, table, tile } from "./dom.js";
import { allEvents, eventTable } from "./events.js";
import { age, counted, gib, moment, number, percent, share, usageOf } from "./format.js";

const EVENTS_SHOWN = 15;
const CHART_SECONDS = 900;

/** @type {(host: Host) => string} */
export function hostState(host) {
  if (host.state !== "ready") return host.state;
  if (!usageOf(host)) return "silent";
  return host.blocked ? "blocked" : host.throttled ? "throttled" : host.state;
}

/** @type {(name: string) => Promise<HTMLElement[]>} */
export async function hostPage(name) {
  /** @type {[Host, HostUsage, ClusterEvent[]]} */
  const [host, { time, tasks, windows, left_out }, events] = await Promise.all([
    get(["hosts", name]),
    get(["hosts", name, "usage"]),
    eventsOf({ host: name }, EVENTS_SHOWN),
  ]);
  const [budget, committed, usage] = [host.shrunk_to ?? host.budget, host.committed, usageOf(host)];
  const labels = Object.entries(host.labels).map(([key, value]) => `${key}=${value}`);
  const others = `${counted(left_out, "task")} of other teams ${left_out === 1 ? "is" : "are"} left out.`;
  return [
    html(
      "div",
      {},
      html("h1", {}, host.name, " ", badge(hostState(host))),
      note([counted(host.tasks, "task"), ...labels].join(" · ")),
      ...(host.health ? [note(`${host.health.sick ? "Sick" : "On probation"}: ${host.health.reason}`)] : []),
      ...host.missing_controls.map((control) => note(`Lacks ${control}`)),
    ),
    html(
      "div",
      { class: "tiles" },
      tile(
        "CPU committed",
        percent(committed.cpu, budget.cpu),
        `${number(committed.cpu)} of ${number(budget.cpu)} cores`,
      ),
      tile(
        "Memory committed",
        percent(committed.memory, budget.memory),
        `${gib(committed.memory)} of ${gib(budget.memory)} GiB`,
      ),
      tile("Worst tail against its target", usage?.worst_tail ? percent(usage.worst_tail, 1) : "–", age(host)),
      tile(
        "Cores used by best-effort work",
        usage ? number(usage.best_effort_cpu) : "–",
        usage ? (host.throttled ? "throttled" : "not throttled") : age(host),
      ),
      tile("Cores used outside tasks", usage ? number(usage.other_cpu) : "–", "by other programs, and the agent"),
    ),
    section("The last quarter of an hour", ...charts(windows, budget.cpu, time)),
    section(
      "Tasks",
      taskTable(tasks, left_out ? "None is this team's." : "It has none."),
      ...(left_out ? [note(others)] : []),
    ),
    section(
      "Events",
      eventTable("events", events, "None are kept."),
      allEvents("These are the newest.", { host: name }),
    ),
  ];
}

/** @type {(windows: UsageWindow[], cores: number, now: number) => Element[]} */
function charts(windows, cores, now) {
  const across = timeAxis(now - CHART_SECONDS, now);
  const tails = windows.map((window) => window.worst_tail ?? 0);
  const use = new Frame(across, plainAxis(Math.max(0.1, cores), number), 170);
  const tail = new Frame(
    across,
    plainAxis(Math.min(5, Math.max(1.2, ...tails)), (value) => percent(value, 1)),
    150,
  );
  const bands = windows.map((window) => {
    const facts = `${number(window.committed_cpu)} cores committed, ${number(window.best_effort_cpu)} best-effort`;
    return use.bar(window.throttled ? "partial" : "", window, `${moment(window.start)}: ${facts}`);
  });
  const first = windows[0]?.start ?? now;
  const gap =
    first > now - CHART_SECONDS + 60
      ? ` This server has none from before ${moment(first)}: it keeps only what it has heard since it started.`
      : "";
  return [
    note(`To ${moment(now)}, with the highest reading of each ten seconds.${gap}`),
    use.draw(
      "Cores used over time",
      ...bands,
      use.line("tail", windows, (window) => window.committed_cpu),
      use.line("second", windows, (window) => window.best_effort_cpu),
    ),
    legend([
      ["cores used by guaranteed and reserved tasks", "accent"],
      ["by best-effort work", "warn"],
      ["throttling", "rule"],
    ]),
    tail.draw(
      "The worst tail over time",
      tail.level("target", 1),
      tail.line("tail", windows, (window) => window.worst_tail),
    ),
    legend([
      ["the worst service's tail, as a share of its target", "accent"],
      ["the target", "bad"],
    ]),
  ];
}

/** @type {(tasks: HostTask[], empty: string) => HTMLElement} */
function taskTable(tasks, empty) {
  const urgency = (/** @type {HostTask} */ task) => task.tail ?? (task.allowed === null ? -1 : 0);
  return table(
    "tasks",
    tasks.toSorted((a, b) => urgency(b) - urgency(a)),
    { key: (task) => task.id, empty, first: 25 },
    {
      Job: (task) => link("job", task.job),
      Task: (task) => `${task.id}`,
      Class: (task) => task.class,
      State: (task) => badge(task.allowed === null ? task.state : "throttled"),
      Cores: (task) => number(task.cpu),
      Uses: (task) => (task.cpu_used === null ? "" : number(task.cpu_used)),
      Now: ({ tail, allowed }) => {
        if (allowed !== null) return allowed === 0 ? "frozen" : `held to ${share(allowed, 1)} of its use`;
        return tail === null ? "" : `tail at ${percent(tail, 1)} of its target`;
      },
    },
  );
}
