// The hosts that the services would need, with other traffic or after a loss.

import { changed } from "./address.js";
import { NotFound, remembered } from "./api.js";
import { stackedBar } from "./chart.js";
import { badge, caution, html, link, note, section, table, tile } from "./dom.js";
import { counted, gib, moment, number } from "./format.js";

/** Each setting's label, and an example. */
const FIELDS = {
  traffic: ["Traffic", "2x, or web=3x"],
  lose: ["Lose", "zone=a, or a host"],
  remove: ["Remove hosts", "10"],
};

/** @type {Record<Basis, [label: string, kind: string]>} */
const BASES = {
  proven: ["proven", "busy"],
  per_replica: ["proven for one replica", "calm"],
  estimated: ["estimated", "risky"],
  declared: ["only declared", "empty"],
};

/** @type {(query: URLSearchParams) => Promise<HTMLElement[]>} */
export async function forecastPage(query) {
  const asked = Object.fromEntries([...query].filter(([name, value]) => name in FIELDS && value));
  /** @type {Forecast | NotFound} */
  const forecast = await remembered(["forecast"], asked).catch((error) =>
    error instanceof NotFound ? error : Promise.reject(error),
  );
  const question = section("What if", form(asked), examples());
  if (forecast instanceof NotFound) return [question, section("No answer", caution(forecast.message))];
  const bottlenecks = forecast.bottlenecks.map((it, at) => ({ ...it, at }));
  return [
    question,
    section(forecast.summary, ...hosts(forecast)),
    totals(forecast),
    section(
      "Bottlenecks, the first to give out first",
      table(
        "bottlenecks",
        bottlenecks,
        { key: (it) => it.at, empty: "Nothing gives out.", first: 5 },
        { Limit: (it) => badge("mark", it.kind.replace("_", " ")), Why: (it) => it.reason },
      ),
    ),
    section(
      "Services, the one that grows most first",
      ...stackedBar(
        "Reserved cores by what their size rests on",
        forecast.evidence.map(({ basis, cpu }) => [cpu, `${number(cpu)} cores ${BASES[basis][0]}`, BASES[basis][1]]),
      ),
      serviceTable(forecast.services),
    ),
  ];
}

/** @type {(asked: Record<string, string>) => HTMLElement} */
function form(asked) {
  const fields = Object.entries(FIELDS).map(([name, [label = "", placeholder = ""]]) =>
    html("label", {}, label, " ", html("input", { name, placeholder, value: asked[name] ?? "" })),
  );
  // What is being typed outlasts a refresh, and makes way for another question.
  const attributes = { class: "row question", "data-key": JSON.stringify(asked) };
  const element = html("form", attributes, ...fields, html("button", {}, "Forecast"));
  element.onsubmit = (event) => {
    event.preventDefault();
    const typed = [...new FormData(/** @type {HTMLFormElement} */ (event.currentTarget))];
    location.hash = changed(Object.fromEntries(typed.map(([name, value]) => [name, `${value}`.trim() || null])));
  };
  return element;
}

function examples() {
  const links = Object.entries({
    "As it is": "",
    "Traffic grows by half": "traffic=1.5x",
    "Traffic doubles": "traffic=2x",
    "One host fewer": "remove=1",
  });
  return html(
    "nav",
    { class: "row" },
    ...links.map(([label, query]) => html("a", { href: `#/forecast?${query}` }, label)),
  );
}

/** @type {(forecast: Forecast) => Element[]} */
function hosts({ time, hosts_needed, hosts_to_add, hosts_gone, add, spare }) {
  const kept = hosts_needed - hosts_to_add;
  const additions = add.map(({ count, like, size }) =>
    html(
      "p",
      {},
      `Add ${number(count)} like `,
      link("host", like),
      `, with ${counted(size.cpu, "core")} and ${gib(size.memory)} GiB.`,
    ),
  );
  const shown = spare.slice(0, 10).flatMap((name) => [" ", link("host", name)]);
  const more = spare.length > 10 ? ` and ${number(spare.length - 10)} more` : "";
  return [
    ...stackedBar("The hosts", [
      [kept, `${number(kept)} kept`, "most"],
      [hosts_to_add, `${number(hosts_to_add)} to add`, "over"],
      [spare.length, `${number(spare.length)} to spare`, "calm"],
      [hosts_gone, `${number(hosts_gone)} gone`, "empty"],
    ]),
    ...additions,
    ...(spare.length > 0 ? [html("p", {}, "Spare:", ...shown, more)] : []),
    note(`Placed by the planner on a copy of the cell at ${moment(time)}. Batch work is not counted.`),
  ];
}

/** @type {(forecast: Forecast) => HTMLElement} */
function totals({ hosts, hosts_gone, hosts_needed, reserved, capacity }) {
  const left = counted(hosts - hosts_gone, "host");
  return html(
    "div",
    { class: "tiles" },
    tile("Hosts needed", number(hosts_needed), `the cell has ${number(hosts)}`),
    tile("Cores reserved", number(reserved.cpu), `against ${number(capacity.cpu)} on ${left}`),
    tile("Memory reserved", `${gib(reserved.memory)} GiB`, `against ${gib(capacity.memory)} GiB on ${left}`),
  );
}

/** @type {(now: number, then: number) => string} */
const change = (now, then) => (number(now) === number(then) ? number(now) : `${number(now)} → ${number(then)}`);

/** @type {(services: ServiceForecast[]) => HTMLElement} */
const serviceTable = (services) =>
  table(
    "services",
    services,
    { key: (it) => it.job, empty: "No service reserves anything." },
    {
      Service: (it) => link("job", it.job),
      Traffic: (it) => html("span", {}, `${it.times}x`, ...(it.follows ? [", for ", link("job", it.follows)] : [])),
      Rate: (it) => (it.rate === null ? "" : `${number(it.rate)}/s`),
      Replicas: (it) => change(it.replicas_now, it.replicas),
      Cores: (it) => change(it.cpu_now, it.cpu),
      "Size is": (it) => BASES[it.basis][0],
    },
  );
