// A service's recent requests by route.

import { get } from "./api.js";
import { caution, choices, note, section, table } from "./dom.js";
import { counted, length, milliseconds, number, share } from "./format.js";

const PERIODS = { 60: "1 min", 300: "5 min", 900: "15 min" };

/** @type {(name: string, query: URLSearchParams) => Promise<HTMLElement>} */
export async function routeSection(name, query) {
  const period = Object.keys(PERIODS).find((it) => it === query.get("since")) ?? "60";
  /** @type {RouteList} */
  const list = await get(["jobs", name, "routes"], { seconds: period });
  const { routes, seconds, replicas, asked, answered, rate_seconds } = list;
  const rates = rate_seconds ? ` Rates are of the last ${length(rate_seconds)}, in which all of them ran.` : "";
  const whom = `${asked < replicas ? `a sample of ${asked} of its ` : ""}${counted(replicas, "running replica")}`;
  const unheard = `No answer came for ${counted(asked - answered, "replica")}, whose requests are unknown and left out.`;
  return section(
    "Routes",
    choices("since", PERIODS, period),
    ...(answered > 0 ? [note(`The last ${length(seconds)}, on ${whom}.${rates}`)] : []),
    ...(answered < asked ? [caution(unheard)] : []),
    table(
      "routes",
      routes,
      { key: (it) => it.route, empty: "None is known.", first: 10 },
      {
        Route: (it) => it.route,
        Rate: (it) => `${number(it.rate)}/s`,
        p50: (it) => milliseconds(it.p50_ms),
        p99: (it) => milliseconds(it.p99_ms),
        Late: (it) => share(it.late, it.count),
        Failures: (it) => (it.failed > 0 ? share(it.failed, it.count) : "none seen"),
        "Share of misses": (it) => (it.share_of_misses === null ? "–" : share(it.share_of_misses, 1)),
      },
    ),
  );
}
