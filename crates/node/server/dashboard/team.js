// What teams hold, and the header's choice of one, for a token that sees several. It stays in this tab.

import { get } from "./api.js";
import { html, note, section, table } from "./dom.js";
import { gib, moment, number } from "./format.js";

const choice = /** @type {HTMLSelectElement} */ (document.querySelector("#team"));

/** @type {(teams: {name: string}[], onChange: () => void) => void} */
export function offerTeams(teams, onChange) {
  const names = teams.map((team) => team.name);
  const chosen = sessionStorage.getItem("team") ?? "";
  const choose = (/** @type {string} */ team) => {
    sessionStorage.setItem("team", team);
    onChange();
  };
  if (["", ...names].join() !== [...choice.options].map((option) => option.value).join()) {
    choice.replaceChildren(
      html("option", { value: "" }, "All teams"),
      ...names.map((name) => html("option", { value: name }, name)),
    );
  }
  choice.hidden = names.length < 2;
  choice.value = chosen;
  choice.onchange = () => choose(choice.value);
  if (chosen && !names.includes(chosen)) choose("");
}

export function withdrawTeams() {
  choice.replaceChildren();
  choice.hidden = true;
}

/** @type {(held: number, limit: number | null, show?: (value: number) => string) => string} */
export const against = (held, limit, show = number) => show(held) + (limit === null ? "" : ` of ${show(limit)}`);

/** That of the `only` team in view, or of all. A cluster that has no teams of its own gets none.
 * @type {(only: string | undefined) => Promise<HTMLElement[]>} */
export async function teamSection(only) {
  /** @type {{teams: Team[]}} */
  const all = await get(["teams"]);
  if (!only && all.teams.length < 2) return [];
  /** @type {{from: number, teams: TeamUsage[]}} */
  const usage = await get(["usage"]);
  const used = new Map(usage.teams.map((it) => [it.team, it]));
  const hours = (/** @type {number | undefined} */ value) => (value === undefined ? "–" : value.toFixed(2));
  const list = table(
    "teams",
    all.teams.filter((team) => !only || team.name === only),
    { key: (team) => team.name, empty: "It has been removed.", first: 5 },
    {
      Team: (team) => team.name,
      Cores: (team) => against(team.committed.cpu, team.cpu),
      Memory: (team) => `${against(team.committed.memory, team.memory, gib)} GiB`,
      Queued: (team) => against(team.queued, team.max_queued),
      "Committed core-hours": (team) => hours(used.get(team.name)?.committed_core_hours),
      "Best-effort core-hours": (team) => hours(used.get(team.name)?.best_effort_core_hours),
    },
  );
  const scope = only ? " Other teams' jobs are left out of this page." : "";
  return [section(only ? `The team ${only}` : "Teams", list, note(`Hours count from ${moment(usage.from)}.${scope}`))];
}
