// Calls the HTTP API with the token of this tab.

export const LARGEST_PAGE = 10_000;

/** Asks for history even while it may be short, with the reason. */
export const PROVISIONAL = { provisional: "true" };

export class Unauthorized extends Error {}
/** The server answered, and has nothing to show for this address and token. */
export class NotFound extends Error {}
export class Forbidden extends NotFound {}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem("token", token.trim());
  sessionStorage.removeItem("team");
}

/**
 * @template T
 * @param {string[]} segments the path after /v1
 * @param {Record<string, string | number>} query
 * @returns {Promise<T>}
 */
export async function get(segments, query = {}) {
  const token = sessionStorage.getItem("token");
  if (!token) throw new Unauthorized();
  const search = new URLSearchParams(Object.entries(query).map(([key, value]) => [key, `${value}`]));
  const team = sessionStorage.getItem("team");
  const isOfOneJob = "job" in query || (segments[0] === "jobs" && segments.length > 1);
  if (team && !isOfOneJob && segments[0] !== "teams") search.set("team", team);
  const response = await fetch(`/v1/${segments.map(encodeURIComponent).join("/")}?${search}`, {
    headers: { Authorization: `Bearer ${encodeURI(token)}` },
    signal: AbortSignal.timeout(10_000),
  }).catch(() => Promise.reject(new Error(`The server at ${location.host} does not answer.`)));
  // A proxy in front of a server that is down answers with a page of its own.
  const body = await response.json().catch(() => null);
  if (response.ok && body) return body;
  const message = body?.error?.message ?? `status ${response.status}`;
  if (response.status === 401) {
    if (sessionStorage.getItem("token") === token) sessionStorage.removeItem("token");
    throw new Unauthorized(message);
  }
  if (response.status === 403) throw new Forbidden(message);
  // Names and settings come from the page's address, which can be mistyped.
  throw [400, 404].includes(response.status)
    ? new NotFound(message)
    : new Error(`The server cannot answer: ${message}.`);
}

const REMEMBERED_MS = 60_000;
/** @type {{key: string, at: number, answer: Promise<unknown>} | undefined} */
let last;

/**
 * As `get`, for an answer that is too dear to ask for at each refresh.
 * @template T
 * @param {string[]} segments
 * @param {Record<string, string | number>} query
 * @returns {Promise<T>}
 */
export function remembered(segments, query) {
  const key = JSON.stringify([segments, query, sessionStorage.getItem("token"), sessionStorage.getItem("team")]);
  if (last?.key !== key || Date.now() - last.at > REMEMBERED_MS) {
    const answer = get(segments, query);
    last = { key, at: Date.now(), answer };
    answer.catch(() => {
      if (last?.answer === answer) last = undefined;
    });
  }
  return /** @type {Promise<T>} */ (last.answer);
}

/**
 * Every page of a list.
 * @template {"hosts" | "jobs"} K
 * @param {K} kind
 * @returns {Promise<Lists[K]>}
 */
export async function all(kind) {
  /** @type {(Lists & {next?: string})[]} */
  const pages = [await get([kind], { limit: LARGEST_PAGE })];
  for (let page = pages[0]?.next; page; page = pages.at(-1)?.next) {
    pages.push(await get([kind], { limit: LARGEST_PAGE, page }));
  }
  return /** @type {Lists[K]} */ (pages.flatMap((page) => /** @type {unknown[]} */ (page[kind])));
}

/**
 * The newest events, newest first.
 * @param {Record<string, string>} subject a job, a host or neither
 * @param {number} last
 * @returns {Promise<ClusterEvent[]>}
 */
export async function eventsOf(subject, last) {
  /** @type {{events: ClusterEvent[]}} */
  const answer = await get(["events"], { ...subject, last });
  return answer.events.reverse();
}
