// Picks the page from the address, and redraws it every few seconds.

import { NotFound, setToken, Unauthorized } from "./api.js";
import { html, note, section } from "./dom.js";
import { clock } from "./format.js";
import { hostPage } from "./host.js";
import { jobPage } from "./job.js";
import { overviewPage } from "./overview.js";

const REFRESH_MS = 3000;
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const status = /** @type {HTMLElement} */ (document.querySelector("#status"));
let latest = 0;

/** @returns {Promise<HTMLElement[]>} */
function page() {
  const { pathname, searchParams } = new URL(location.hash.slice(1), location.origin);
  const token = searchParams.get("token");
  if (token) {
    setToken(token);
    searchParams.delete("token");
    history.replaceState(null, "", `#${pathname}?${searchParams}`);
  }
  const [, kind, name] = pathname.split("/").map(decodeURIComponent);
  if (kind === "job" && name) return jobPage(name, searchParams);
  if (kind === "host" && name) return hostPage(name);
  return overviewPage(searchParams);
}

/** @type {(error: unknown) => HTMLElement[]} */
function explainAbsence(error) {
  if (!(error instanceof NotFound)) throw error;
  return [section("Not found", note(error.message))];
}

/** @type {(problem: string) => HTMLElement} */
function signIn(problem) {
  const input = html("input", { type: "password", "aria-label": "API token", required: "", autocomplete: "off" });
  const form = html("form", { class: "row" }, input, html("button", {}, "Sign in"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    setToken(input.value);
    void draw(true);
  });
  return section(
    "Sign in",
    note(problem || "Paste an API token. A reader's is enough, and it stays in this tab."),
    form,
  );
}

/** @type {(navigated: boolean) => Promise<void>} */
async function draw(navigated) {
  const turn = ++latest;
  try {
    const parts = await page().catch(explainAbsence);
    if (turn !== latest) return;
    // A redraw would drop what the user is selecting.
    if (navigated || getSelection()?.type !== "Range") main.replaceChildren(...parts);
    status.textContent = `Updated ${clock(Date.now() / 1000)}`;
    status.className = "";
  } catch (error) {
    if (turn !== latest) return;
    if (error instanceof Unauthorized) return main.replaceChildren(signIn(error.message));
    if (navigated) main.replaceChildren();
    status.textContent = `Not up to date: ${error instanceof Error ? error.message : error}`;
    status.className = "failing";
  }
  setTimeout(() => turn === latest && draw(false), REFRESH_MS);
}

addEventListener("hashchange", () => draw(true));
void draw(true);
