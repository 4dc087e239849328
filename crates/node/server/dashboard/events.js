// Tables of events and of breaches, and the page that reaches back through the events.

import { changed } from "./address.js";
import { eventsOf, LARGEST_PAGE } from "./api.js";
import { html, link, note, provisionalNote, section, table } from "./dom.js";
import { length, moment, number, share } from "./format.js";

const FIRST_READ = 100;

/** @type {(name: string, events: ClusterEvent[], empty: string, first?: number) => HTMLElement} */
export const eventTable = (name, events, empty, first) =>
  table(
    name,
    events,
    { key: (event) => event.sequence, empty, first },
    {
      Time: (event) => moment(event.time),
      Event: (event) => event.kind.replace("_", " "),
      Job: (event) => link("job", event.job),
      Host: (event) => link("host", event.host),
      Reason: (event) => event.reason ?? "",
    },
  );

/** @type {(which: string, subject: Record<string, string>) => HTMLElement} */
export const allEvents = (which, subject) =>
  html(
    "p",
    { class: "faint" },
    `${which} `,
    html("a", { href: `#/events?${new URLSearchParams(subject)}` }, "All events"),
  );

/** Each breach links to a chart of its time.
 * @type {(list: IncidentList) => HTMLElement} */
export function breachSection({ incidents, complete_from, provisional }) {
  const chart = (/** @type {Incident} */ { job, start, end }) =>
    html("a", { href: `#/job/${encodeURIComponent(job)}?range=${end - start + 60}&to=${end + 30}` }, moment(start));
  const none = provisional || complete_from ? "None is known." : "There were none.";
  return section(
    "Breaches in the last hour",
    ...provisionalNote(provisional),
    table(
      "breaches",
      incidents,
      {
        key: ({ job, start }) => `${job} ${start}`,
        empty: none,
        first: 5,
      },
      {
        Service: (incident) => link("job", incident.job),
        Began: chart,
        Lasted: (incident) => length(incident.end - incident.start),
        "Bad seconds": (incident) => number(incident.bad_windows),
        Late: (incident) => share(incident.late, incident.requests),
        Failed: (incident) => (incident.failed > 0 ? share(incident.failed, incident.requests) : "none seen"),
        ...(incidents.some((incident) => incident.cause) && {
          "Likely cause": (incident) => incident.cause?.evidence ?? "",
        }),
      },
    ),
    ...(complete_from
      ? [note(`Those that ended by ${moment(complete_from)} may be missing. \`tailbound report --since 1h\` has them.`)]
      : []),
  );
}

/** @type {(query: URLSearchParams) => Promise<HTMLElement[]>} */
export async function eventsPage(query) {
  const subject = Object.fromEntries([...query].filter(([name]) => name === "job" || name === "host"));
  const last = Math.min(LARGEST_PAGE, Math.max(FIRST_READ, Math.round(Number(query.get("last"))) || 0));
  const events = await eventsOf(subject, last);
  const older =
    last < LARGEST_PAGE
      ? html("a", { href: changed({ last: last * 4 }) }, "Show older")
      : "`tailbound events --since` prints older ones.";
  const rest =
    events.length < last
      ? note("No older ones are kept.")
      : html("p", { class: "faint" }, `These are the newest ${number(last)}. `, older);
  return [
    section(
      ["Events", ...Object.values(subject)].join(" of "),
      eventTable("events", events, "None are kept.", last),
      rest,
    ),
  ];
}
