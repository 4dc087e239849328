// A service's tail against its rate: what was measured, and the range that its model allows.

import { Frame, plainAxis } from "./chart.js";
import { legend, note, section, svg } from "./dom.js";
import { milliseconds, number } from "./format.js";

/** @type {(capacity: Capacity) => string} */
function summary({ rate: { low, high }, proven_rate, limit }) {
  const proven =
    proven_rate === null
      ? "No rate is proven yet."
      : `It can be promised ${number(proven_rate)} requests a second, at which it has held.`;
  const isBeyond = low !== null && low > (proven_rate ?? 0);
  const sure = isBeyond ? `${proven} An estimate, which is not proven, is ${number(low)} or more.` : proven;
  return high === null || limit === null
    ? `${sure} No limit is known.`
    : `${sure} Over ${number(high)} would be refused: ${limit}.`;
}

/** @type {(capacity: Capacity) => HTMLElement} */
export function capacitySection(capacity) {
  const { curve, promised_rate, target_ms } = capacity;
  const points = capacity.points.filter((point) => point.origin === "traffic" || point.origin === "load_test");
  const rates = [...points, ...curve].map(({ rate }) => rate);
  if (rates.length === 0 || target_ms === null) return section("Capacity", note(summary(capacity)));
  const up = plainAxis(2 * target_ms, milliseconds);
  const frame = new Frame(plainAxis(Math.max(1, promised_rate ?? 0, ...rates), number), up, 220);
  const edge = (/** @type {"low_ms" | "high_ms"} */ end) =>
    curve.map((at) => `${frame.x(at.rate)},${frame.y(at[end] ?? up.high)}`);
  const dots = points.map(({ rate, tail_ms, held, origin }) => {
    const title = svg(
      "title",
      {},
      `${milliseconds(tail_ms)} at ${number(rate)} a second, from ${origin.replace("_", " ")}`,
    );
    return svg("circle", { class: held ? "held" : "missed", cx: frame.x(rate), cy: frame.y(tail_ms), r: 4 }, title);
  });
  return section(
    "Capacity",
    note(summary(capacity)),
    frame.draw(
      "The tail against requests a second",
      svg("polygon", { class: "range", points: [...edge("low_ms"), ...edge("high_ms").reverse()].join(" ") }),
      frame.level("target", target_ms),
      ...(promised_rate === null ? [] : [frame.mark("deploy", promised_rate, "The promised rate")]),
      ...dots,
    ),
    legend([
      ["the tail that the model allows, by requests a second", "accent"],
      ["measured, and held", "good"],
      ["missed, and the target", "bad"],
      ["promised rate", "other"],
    ]),
  );
}
