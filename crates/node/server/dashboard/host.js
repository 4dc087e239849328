// One host: its books, its measurements and its events.

import { eventsOf, get } from "./api.js";
import { badge, eventTable, html, note, section, tile } from "./dom.js";
import { age, number, percent } from "./format.js";

/** @type {(name: string) => Promise<HTMLElement[]>} */
export async function hostPage(name) {
  /** @type {[Host, ClusterEvent[]]} */
  const [host, events] = await Promise.all([get(["hosts", name]), eventsOf({ host: name })]);
  const { budget, committed, usage } = host;
  const labels = Object.entries(host.labels).map(([key, value]) => `${key}=${value}`);
  const gib = (/** @type {number} */ bytes) => number(bytes / 2 ** 30);
  return [
    html(
      "div",
      {},
      html("h1", {}, host.name, " ", badge(host.state)),
      note([`${host.tasks} tasks`, ...labels].join(" · ")),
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
        host.throttled ? "throttled" : "not throttled",
      ),
    ),
    section("Events", eventTable(events.slice(-50).reverse(), "None are kept.")),
  ];
}
