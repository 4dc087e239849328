// Picks the page from the address, and redraws it every few seconds.

import { changed, here } from "./address.js";
import { Forbidden, get, NotFound, setToken, Unauthorized } from "./api.js";
import { caution, html, note, section } from "./dom.js";
import { eventsPage } from "./events.js";
import { forecastPage } from "./forecast.js";
import { drawn, failed, loading, rememberServers } from "./freshness.js";
import { hostPage } from "./host.js";
import { jobPage } from "./job.js";
import { morph } from "./morph.js";
import { overviewPage } from "./overview.js";
import { savingsPage } from "./savings.js";
import { offerTeams, withdrawTeams } from "./team.js";

const REFRESH_MS = 3000;
const TYPING_MS = 150;
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const finder = /** @type {HTMLInputElement} */ (document.querySelector("#find"));
const signOut = /** @type {HTMLElement} */ (document.querySelector("#sign-out"));
let latest = 0;
let shownPath = "";
let typing = 0;

/** @type {(cluster: Promise<Cluster>) => Promise<HTMLElement[]>} */
async function page(cluster) {
  const { pathname, searchParams } = here();
  // Only the slash after a job's team is escaped in a name.
  const [, kind, name] = pathname.replace(/%2F/i, "/").match(/^\/(job|host)\/((?:\w[\w.-]*\/)?\w[\w.-]*)\/?$/) ?? [];
  if (name) return kind === "job" ? jobPage(name, searchParams) : hostPage(name);
  if (pathname === "/events") return eventsPage(searchParams);
  if (pathname === "/forecast") return forecastPage(searchParams);
  if (pathname === "/savings") return savingsPage(searchParams);
  if (pathname === "/") return overviewPage(searchParams, cluster);
  throw new NotFound("There is no such page.");
}

/** @type {(error: unknown) => HTMLElement[]} */
function explainAbsence(error) {
  if (!(error instanceof NotFound)) throw error;
  return [section(error instanceof Forbidden ? "Not allowed" : "Not found", note(error.message))];
}

/** @type {(problem: string) => HTMLElement} */
function signIn(problem) {
  const input = html("input", { type: "password", "aria-label": "API token", required: "", autocomplete: "off" });
  const form = html("form", { class: "row" }, input, html("button", {}, "Sign in"));
  form.onsubmit = (event) => {
    event.preventDefault();
    setToken(input.value);
    void draw();
  };
  return section(
    "Sign in",
    note(problem || "Paste an API token. A reader's is enough, and it stays in this tab."),
    form,
  );
}

async function draw() {
  const [turn, asked, { pathname, searchParams }] = [++latest, Date.now(), here()];
  const token = searchParams.get("token");
  if (token) {
    setToken(token);
    history.replaceState(null, "", changed({ token: null }));
  }
  signOut.hidden = !sessionStorage.getItem("token");
  if (document.activeElement !== finder) finder.value = searchParams.get("find") ?? "";
  if (pathname !== shownPath) {
    shownPath = pathname;
    main.replaceChildren(note("Loading…"));
    loading();
  }
  try {
    const offer = (/** @type {{teams: Team[]}} */ list) => turn === latest && offerTeams(list.teams, draw);
    /** @type {Promise<Cluster>} */
    const standing = get(["cluster"]);
    const [parts, cluster] = await Promise.all([
      page(standing).catch(explainAbsence),
      standing,
      get(["teams"]).then(offer),
    ]);
    if (turn !== latest) return;
    rememberServers(cluster);
    morph(main, cluster.hold ? [section("Waiting for relays", caution(cluster.hold)), ...parts] : parts);
    drawn(asked);
  } catch (error) {
    if (turn !== latest) return;
    if (error instanceof Unauthorized) {
      drawn(null);
      withdrawTeams();
      signOut.hidden = true;
      main.replaceChildren(signIn(error.message));
      return main.querySelector("input")?.focus();
    }
    failed(error instanceof Error ? error.message : `${error}`);
  }
  setTimeout(() => turn === latest && draw(), REFRESH_MS);
}

finder.addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(() => {
    const address = `#/?${new URLSearchParams({ find: finder.value })}`;
    if (here().searchParams.has("find")) location.replace(address);
    else location.assign(address);
  }, TYPING_MS);
});
signOut.addEventListener("click", () => {
  sessionStorage.clear();
  void draw();
});
main.addEventListener("click", ({ target }) => {
  // A breach's link leads to the chart, which is further up the same page.
  if (target instanceof Element && target.closest("[data-label=Began] a")) {
    main.querySelector("section[data-key=Latency]")?.scrollIntoView();
  }
});
addEventListener("hashchange", draw);
// A hidden tab's timers are slowed down.
document.addEventListener("visibilitychange", () => document.hidden || !sessionStorage.getItem("token") || draw());
void draw();
