// What a service asks of the jobs that it calls, and the likely cause of its latest breach.

import { badge, caution, html, link, section, table } from "./dom.js";
import { moment, number } from "./format.js";

/** @type {Record<string, string>} */
const STATES = { fits: "holding", over_promise: "at_risk", ruled_out: "broken" };

/** @type {(why: Why) => HTMLElement[]} */
export const likelyCause = ({ incident }) =>
  incident?.cause
    ? [caution(`The likely cause of its breach at ${moment(incident.start)}: ${incident.cause.evidence}`)]
    : [];

/** @type {(job: Job) => HTMLElement[]} */
export function callSection({ calls = [] }) {
  const list = table(
    "calls",
    calls,
    { key: (call) => call.to, empty: "" },
    {
      // A job whose name this team may not know has words in its place.
      Job: ({ to }) => (to.includes(" ") ? to : link("job", to)),
      Verdict: ({ verdict }) => badge(STATES[verdict] ?? "unknown", verdict.replace("_", " ")),
      "Asked by all callers": ({ all_callers_rate: asked, promised_rate: promised }) =>
        asked && promised
          ? html(
              "span",
              {},
              html("meter", { value: asked / promised, low: 0.75, high: 0.999, optimum: 0 }),
              `${number(asked)} of ${number(promised)}/s`,
            )
          : "",
      Evidence: (call) => call.message,
    },
  );
  return calls.length > 0 ? [section("Calls", list)] : [];
}
