// Builds elements. Strings only ever become text nodes, so users' text stays text.

import { clock } from "./format.js";

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {E}
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes} attributes
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[T]}
 */
export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const section = (title, ...children) => html("section", {}, html("h2", {}, title), ...children);

/** @type {(text: string) => HTMLElement} */
export const note = (text) => html("p", { class: "faint" }, text);

/** @type {(state: string) => HTMLElement} */
export const badge = (state) => html("span", { class: `badge ${state}` }, state.replace("_", " "));

/** @type {(kind: "job" | "host", name: string | null) => Child} */
export const link = (kind, name) => (name ? html("a", { href: `#/${kind}/${encodeURIComponent(name)}` }, name) : "");

/** @type {(label: string, figure: string, detail: string) => HTMLElement} */
export const tile = (label, figure, detail) =>
  html("div", { class: "tile" }, note(label), html("strong", {}, figure), note(detail));

/**
 * A row of links, one for each value of a query parameter of the present page.
 * @param {string} name
 * @param {Record<string, string>} labels
 * @param {string} chosen
 * @returns {HTMLElement}
 */
export function choices(name, labels, chosen) {
  const page = location.hash.split("?")[0] || "#/";
  const links = Object.entries(labels).map(([value, label]) =>
    html("a", { href: `${page}?${name}=${value}`, ...(value === chosen && { "aria-current": "true" }) }, label),
  );
  return html("nav", { class: "row" }, ...links);
}

/** @type {(entries: [label: string, colour: string][]) => HTMLElement} */
export function legend(entries) {
  const keys = entries.map(([label, colour]) => {
    const key = html("span", { class: "key" }, label);
    key.style.setProperty("--key", colour);
    return key;
  });
  return html("div", { class: "row faint" }, ...keys);
}

/** @type {(headings: string[], rows: Child[][], empty: string) => HTMLElement} */
export function table(headings, rows, empty) {
  if (rows.length === 0) return note(empty);
  const head = html("tr", {}, ...headings.map((heading) => html("th", {}, heading)));
  const body = rows.map((row) => html("tr", {}, ...row.map((cell) => html("td", {}, cell))));
  return html("table", {}, html("thead", {}, head), html("tbody", {}, ...body));
}

/** @type {(events: ClusterEvent[], empty: string) => HTMLElement} */
export function eventTable(events, empty) {
  const rows = events.map((event) => [
    clock(event.time),
    event.kind.replace("_", " "),
    link("job", event.job),
    link("host", event.host),
    event.reason ?? "",
  ]);
  return table(["Time", "Event", "Job", "Host", "Reason"], rows, empty);
}
