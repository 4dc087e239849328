// Numbers and times as people read them.

/** @type {(value: number) => string} */
export const number = (value) =>
  value.toLocaleString("en", Math.abs(value) < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });

/** @type {(count: number, noun: string) => string} */
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(bytes: number) => string} */
export const gib = (bytes) => number(bytes / 2 ** 30);

/** @type {(misses: Misses) => string} */
export const missRange = ({ least, most }) => (least === most ? number(most) : `${number(least)} to ${number(most)}`);

/** @type {(part: number, whole: number) => string} */
export const percent = (part, whole) => (whole > 0 ? `${Math.round((100 * part) / whole)}%` : "–");

/** @type {(value: number | null) => string} */
export const milliseconds = (value) => (value === null ? "–" : `${number(value)} ms`);

/** @type {(share: number) => string} */
export const quantile = (share) => `p${Number((share * 100).toFixed(4))}`;

/** Two digits, so that a small share does not read as none.
 * @type {(part: number, whole: number) => string} */
export const share = (part, whole) =>
  whole > 0
    ? `${((100 * part) / whole).toLocaleString("en", { maximumSignificantDigits: part < whole / 10 ? 2 : 4 })}%`
    : "–";

/** Requests whose ends were not seen may have failed too.
 * @type {(requests: {failed: number, unread: number, count: number}) => string} */
export function failedShare({ failed, unread, count }) {
  if (unread === 0) return share(failed, count);
  return failed > 0 ? `at least ${share(failed, count)}` : "unknown";
}

/** @type {(seconds: number) => string} */
export function length(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${number(seconds / 3600)} h`;
}

const [DAY, CLOCK] = /** @type {const} */ ([
  { day: "numeric", month: "short" },
  { hour: "2-digit", minute: "2-digit", second: "2-digit" },
]);
const MOMENT = new Intl.DateTimeFormat("en-GB", { ...DAY, ...CLOCK, timeZoneName: "short" });
const TICKS = [
  new Intl.DateTimeFormat("en-GB", CLOCK),
  new Intl.DateTimeFormat("en-GB", { ...DAY, ...CLOCK, second: undefined }),
];

/** @type {(unixSeconds: number) => string} */
export const moment = (unixSeconds) => MOMENT.format(unixSeconds * 1000);

/** A time on the axis of a chart that is `seconds` long.
 * @type {(unixSeconds: number, seconds: number) => string} */
export const tick = (unixSeconds, seconds) => TICKS[Number(seconds >= 86_400)]?.format(unixSeconds * 1000) ?? "";

/** @type {Record<Source, string>} */
export const SOURCES = { port: "timed at the port", spans: "timed by spans", mixed: "timed at the port and by spans" };

/** Its measurements, unless they are too old to pass for the present.
 * @type {(host: Host) => Host["usage"]} */
export const usageOf = (host) => ((host.measurement_age_ms ?? Infinity) <= 3000 ? host.usage : null);

/** @type {(host: Host) => string} */
export const age = (host) =>
  host.measurement_age_ms === null ? "not measured" : `measured ${(host.measurement_age_ms / 1000).toFixed(1)} s ago`;
