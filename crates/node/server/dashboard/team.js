// The header's choice of one team, for a token that sees several. It stays in this tab.

import { html } from "./dom.js";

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
