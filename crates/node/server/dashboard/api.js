// Calls the HTTP API with the token of this tab.

export class Unauthorized extends Error {}
export class NotFound extends Error {}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem("token", token.trim());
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
  const response = await fetch(`/v1/${segments.map(encodeURIComponent).join("/")}?${search}`, {
    headers: { Authorization: `Bearer ${encodeURI(token)}` },
    signal: AbortSignal.timeout(10_000),
  });
  const body = await response.json();
  if (response.ok) return body;
  if (response.status === 401) throw new Unauthorized(body.error.message);
  throw response.status === 404 ? new NotFound(body.error.message) : new Error(body.error.message);
}

/** @returns {Promise<Host[]>} */
export async function allHosts() {
  /** @type {{hosts: Host[], next?: string}} */
  let answer = await get(["hosts"]);
  const hosts = answer.hosts;
  while (answer.next) {
    answer = await get(["hosts"], { page: answer.next });
    hosts.push(...answer.hosts);
  }
  return hosts;
}

/**
 * The newest events of one job or host, oldest first.
 * @param {{job: string} | {host: string}} subject
 * @returns {Promise<ClusterEvent[]>}
 */
export async function eventsOf(subject) {
  /** @type {{events: ClusterEvent[]}} */
  const answer = await get(["events"], { ...subject, last: 500 });
  return answer.events;
}
