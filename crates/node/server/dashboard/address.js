// The page and its settings live in the address, so that any view can be linked to.

/** @returns {URL} */
export const here = () => new URL(`${location.origin}/${location.hash.replace(/^#\/?/, "")}`);

/**
 * The address of the present page with some settings changed, or with `null` removed.
 * @param {Record<string, string | number | null>} changes
 * @returns {string}
 */
export function changed(changes) {
  const { pathname, searchParams } = here();
  for (const [name, value] of Object.entries(changes)) {
    if (value === null) searchParams.delete(name);
    else searchParams.set(name, `${value}`);
  }
  return `#${pathname}?${searchParams}`;
}
