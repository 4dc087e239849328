// Numbers and times as people read them.

/** @type {(value: number) => string} */
export const number = (value) =>
  value.toLocaleString("en", Math.abs(value) < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });

/** @type {(count: number, noun: string) => string} */
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(part: number, whole: number) => string} */
export const percent = (part, whole) => (whole > 0 ? `${Math.round((100 * part) / whole)}%` : "–");

/** @type {(value: number | null) => string} */
export const milliseconds = (value) => (value === null ? "–" : `${number(value)} ms`);

/** @type {(share: number) => string} */
export const quantile = (share) => `p${Number((share * 100).toFixed(4))}`;

/** @type {(unixSeconds: number) => string} */
export const clock = (unixSeconds) => new Date(unixSeconds * 1000).toLocaleTimeString("en-GB");

/** @type {(host: Host) => string} */
export const age = (host) =>
  host.measurement_age_ms === null ? "not measured" : `measured ${(host.measurement_age_ms / 1000).toFixed(1)} s ago`;
