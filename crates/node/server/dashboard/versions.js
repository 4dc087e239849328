// A job's versions, and how the rollout of the newest stands.

import { get } from "./api.js";
import { badge, html, note, section, table } from "./dom.js";
import { length, moment, number, percent, share } from "./format.js";

/** @type {(canary: Canary) => HTMLElement[]} */
function comparison(canary) {
  const { hold_seconds, held_seconds, compared_seconds } = canary;
  const hold =
    hold_seconds === null ? "" : ` ${number(held_seconds)} s of its hold of ${length(hold_seconds)} have counted.`;
  return [
    table(
      "canary",
      compared_seconds > 0 ? [canary.new, canary.old] : [],
      { key: (it) => it.version, empty: "Nothing has been compared yet." },
      {
        Version: (it) => `${it.version} (${it === canary.new ? "canary" : "old"})`,
        Requests: (it) => number(it.requests),
        Failures: (it) => (it.failed > 0 ? share(it.failed, it.requests) : "none seen"),
        Late: (it) => share(it.late, it.requests),
        Tail: (it) => (it.tail === null ? "–" : `${percent(it.tail, 1)} of its target`),
      },
    ),
    note(`Both versions served requests in the same ${length(compared_seconds)}.${hold}`),
  ];
}

/** A failure, and what a canary waits for, are among the job's marks.
 * @type {(job: Job) => HTMLElement[]} */
export function rolloutSection({ rollout, promotion }) {
  if (!rollout || rollout.state === "failed") return [];
  if (rollout.canary) return [section("Rollout", ...comparison(rollout.canary))];
  const facts = [
    promotion && `its canary was promoted at ${moment(promotion.time)} (${promotion.reason})`,
    rollout.state !== "complete" && rollout.reason,
  ].filter(Boolean);
  const standing = html("p", {}, `Version ${rollout.version} `, badge(rollout.state), ` ${facts.join("; ")}`);
  return facts.length > 0 ? [section("Rollout", standing)] : [];
}

/** @type {(name: string) => Promise<HTMLElement>} */
export async function versionSection(name) {
  /** @type {{versions: JobVersion[]}} */
  const { versions } = await get(["jobs", name, "history"]);
  return section(
    "Versions",
    table(
      "versions",
      versions,
      { key: (it) => it.version, empty: "None are kept.", first: 5 },
      {
        Version: (it) => `${it.version}`,
        Time: (it) => (it.time === null ? "" : moment(it.time)),
        By: (it) => it.token ?? (it.cause === "rollback" ? "(automatic)" : ""),
        Cause: (it) => `${it.cause ?? ""}${it.restores ? ` to ${it.restores}` : ""}`,
        State: (it) => badge(it.state),
        Tasks: (it) => number(it.tasks),
        Changes: (it) => it.changes,
        Note: (it) => it.reason ?? (it.restorable ? "can be restored" : ""),
      },
    ),
  );
}
