// How busy the hosts were with and without batch work, against separate pools, and each team's part.

import { PROVISIONAL, remembered } from "./api.js";
import { Frame, plainAxis, stackedBar, timeAxis } from "./chart.js";
import { caution, choices, html, legend, note, provisionalNote, section, table, tile } from "./dom.js";
import { counted, gib, moment, number, percent } from "./format.js";
import { against } from "./team.js";

const PERIODS = { 3600: "Hour", 86400: "Day", 604800: "Week", 2592000: "30 days" };

/** @type {(query: URLSearchParams) => Promise<HTMLElement[]>} */
export async function savingsPage(query) {
  const range = Object.keys(PERIODS).find((it) => it === query.get("range")) ?? "2592000";
  const from = 60 * Math.floor(Date.now() / 60_000) - Number(range);
  /** @type {CellReport} */
  const { savings, batch, provisional } = await remembered(["report"], { from, ...PROVISIONAL });
  const heading = html(
    "div",
    {},
    html("h1", {}, "Savings"),
    choices("range", PERIODS, range),
    ...provisionalNote(provisional),
  );
  if (!savings) return [heading, section("Nothing yet", note("The hosts' use in that period is not on record."))];
  const { hosts, service_pool_hosts, batch_pool_hosts, promises_missed } = savings;
  const pools = service_pool_hosts + batch_pool_hosts;
  const scale = Math.max(hosts, pools);
  return [
    heading,
    html(
      "div",
      { class: "tiles" },
      tile(
        promises_missed > 0 ? "Hosts fewer than separate pools" : "Hosts saved",
        number(savings.hosts_saved),
        promises_missed > 0
          ? `with ${counted(promises_missed, "promise")} missed`
          : `of ${number(pools)} in separate pools`,
      ),
      tile("Hosts busy", percent(savings.busy, 1), `${percent(savings.busy_without_batch, 1)} without batch work`),
      tile(
        "Batch core-hours finished",
        number(batch.finished_core_hours),
        `in ${counted(batch.finished_tasks, "task")}; ${number(batch.lost_core_hours)} lost`,
      ),
    ),
    section(
      "Against separate pools",
      promises_missed > 0 ? caution(savings.summary) : html("p", {}, savings.summary),
      ...stackedBar(
        "The hosts of separate pools",
        [
          [service_pool_hosts, `a pool of ${number(service_pool_hosts)} for services`, "accent"],
          [batch_pool_hosts, `a pool of ${number(batch_pool_hosts)} for batch work`, "risky"],
        ],
        scale,
      ),
      ...stackedBar("The hosts of this cell", [[hosts, `this cell's ${number(hosts)}, for both`, "busy"]], scale),
    ),
    section("How busy the hosts were", ...busyChart(savings)),
    section("Teams, on average", teamTable(savings.teams)),
  ];
}

/** @type {(savings: Savings) => Element[]} */
function busyChart({ from, to, steps }) {
  const up = { ...plainAxis(1, (value) => percent(value, 1)), ticks: [0, 0.25, 0.5, 0.75, 1] };
  const frame = new Frame(timeAxis(from, to), up, 220);
  const bars = steps.flatMap((step) => {
    const title = `${moment(step.start)}: ${percent(step.busy, 1)}, and ${percent(step.busy_without_batch, 1)} without batch work`;
    return [
      frame.bar("part key-accent", step, title, [0, step.busy_without_batch]),
      frame.bar("part key-risky", step, title, [step.busy_without_batch, step.busy]),
    ];
  });
  return [
    note(`From ${moment(from)} to ${moment(to)}, for all teams.`),
    frame.draw("The share of the hosts' CPU in use over time", ...bars),
    legend([
      ["guaranteed and reserved tasks", "accent"],
      ["best-effort work", "risky"],
    ]),
  ];
}

/** @type {(teams: TeamShare[]) => HTMLElement} */
const teamTable = (teams) =>
  table(
    "teams",
    teams,
    { key: (it) => it.team, empty: "There are none." },
    {
      Team: (it) => it.team,
      "Cores reserved": ({ reserved, cpu_quota }) =>
        html(
          "span",
          {},
          ...(cpu_quota ? [html("meter", { value: reserved.cpu / cpu_quota })] : []),
          against(reserved.cpu, cpu_quota),
        ),
      Memory: (it) => `${against(it.reserved.memory, it.memory_quota, gib)} GiB`,
      "Best-effort cores": (it) => number(it.best_effort_cpu),
    },
  );
