// Builds elements. Strings only ever become text nodes, so users' text stays text.

import { changed, here } from "./address.js";
import { number } from "./format.js";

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
export const section = (title, ...children) =>
  html("section", { "data-key": title }, html("h2", {}, title), ...children);

/** @type {(text: string) => HTMLElement} */
export const note = (text) => html("p", { class: "faint" }, text);

/** @type {(...children: Child[]) => HTMLElement} */
export const caution = (...children) => html("p", { class: "caution" }, ...children);

/** @type {(state: string, label?: string) => HTMLElement} */
export const badge = (state, label = state.replace("_", " ")) => html("span", { class: `badge ${state}` }, label);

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
  const links = Object.entries(labels).map(([value, label]) =>
    html("a", { href: changed({ [name]: value }), ...(value === chosen && { "aria-current": "true" }) }, label),
  );
  return html("nav", { class: "row" }, ...links);
}

/** Each entry is a label, and the class that colours its key.
 * @type {(entries: [label: string, kind: string][]) => HTMLElement} */
export const legend = (entries) =>
  html(
    "div",
    { class: "row faint" },
    ...entries.map(([label, kind]) => html("span", { class: `key key-${kind}` }, label)),
  );

/** @type {(reason: string | undefined) => HTMLElement[]} */
export const provisionalNote = (reason) => (reason ? [caution(`These figures may be short: ${reason}`)] : []);

/** @type {(notes: Note[]) => HTMLElement[]} */
export const cautions = (notes) => notes.map(({ cause, cure }) => caution(`${cause}: ${cure}`));

/** @type {(job: JobSummary | undefined) => HTMLElement[]} */
export const marks = (job) => (job?.marks ?? []).map(({ label, reason }) => caution(badge("mark", label), " ", reason));

/**
 * A table of the first few items, which says so if there are more and offers them all.
 * @template T
 * @param {string} name for the address, while all are shown
 * @param {T[]} items
 * @param {{key: (item: T) => string | number, empty: string, first?: number}} options
 * @param {Record<string, (item: T) => Child>} columns by heading
 * @returns {HTMLElement}
 */
export function table(name, items, { key, empty, first = 15 }, columns) {
  if (items.length === 0) return note(empty);
  const isWhole = here().searchParams.get(name) === "all";
  const head = html("tr", {}, ...Object.keys(columns).map((heading) => html("th", {}, heading)));
  const rows = (isWhole ? items : items.slice(0, first)).map((item) => {
    const cells = Object.entries(columns).map(([heading, of]) => {
      const content = of(item);
      return html("td", { "data-label": heading }, ...(content ? [content] : []));
    });
    return html("tr", { "data-key": key(item) }, ...cells);
  });
  const toggle = html("a", { href: changed({ [name]: isWhole ? null : "all" }) }, isWhole ? "Show fewer" : "Show all");
  const more = html("p", { class: "faint" }, `Showing ${number(rows.length)} of ${number(items.length)}. `, toggle);
  const whole = html("table", {}, html("thead", {}, head), html("tbody", {}, ...rows));
  return html("div", { class: "list" }, whole, ...(items.length > first ? [more] : []));
}
