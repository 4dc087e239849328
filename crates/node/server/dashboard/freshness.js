// Says how old the page is, by a clock of its own, so that nothing can make old figures pass for new.

import { html } from "./dom.js";
import { moment } from "./format.js";
import { morph } from "./morph.js";

/** Over two refreshes. */
const FRESH_MS = 8000;
const status = /** @type {HTMLElement} */ (document.querySelector("#status"));
const warning = /** @type {HTMLElement} */ (document.querySelector("#warning"));

/** @type {number | null} When the figures on the page were asked for. */
let askedAt = null;
let problem = "";
/** @type {number | null} Since when a page that has no figures yet has waited for them. */
let waitingSince = null;

/** Another page is on its way, and the warning stays until it has come.
 * @type {() => void} */
export function loading() {
  waitingSince ??= askedAt !== null && Date.now() - askedAt > FRESH_MS ? askedAt : Date.now();
  askedAt = null;
  show();
}

/** @type {(asked: number | null) => void} */
export function drawn(asked) {
  [askedAt, waitingSince, problem] = [asked, null, ""];
  show();
}

/** @type {(cause: string) => void} */
export function failed(cause) {
  problem = cause;
  show();
}

/** @type {(cluster: Cluster) => void} */
export function rememberServers({ server, members }) {
  const others = members.filter(({ name, address }) => name !== server && /^https?:\/\//.test(address));
  sessionStorage.setItem("servers", JSON.stringify(others));
}

/** @returns {(Node | string)[]} */
function otherServers() {
  /** @type {Cluster["members"]} */
  const others = JSON.parse(sessionStorage.getItem("servers") ?? "[]");
  // The token stays behind: a browser keeps every address in its history, and shows one that fails.
  const links = others.flatMap(({ name, address }) => [
    " ",
    html("a", { href: `${address}/${location.hash || "#/"}` }, name),
  ]);
  return links.length > 0 ? [" Try another server:", ...links] : [];
}

function show() {
  const age = Date.now() - (askedAt ?? waitingSince ?? Date.now());
  const stale = problem !== "" || age > FRESH_MS;
  document.body.classList.toggle("stale", stale);
  status.textContent = stale ? "Not up to date" : askedAt === null ? "" : `Updated ${moment(askedAt / 1000)}`;
  const figures = askedAt === null ? "" : ` The figures below are from ${moment(askedAt / 1000)}.`;
  const cause = problem || "The server is slow to answer.";
  warning.hidden = !stale;
  morph(warning, stale ? [html("p", {}, cause + figures, ...otherServers())] : []);
}

setInterval(show, 500);
document.addEventListener("visibilitychange", show);
