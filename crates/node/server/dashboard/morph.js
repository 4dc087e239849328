// Changes the page in place to match a fresh drawing, so that scrolling, focus and selection survive.

const HANDLERS = [
  "onclick",
  "onsubmit",
  "onmousemove",
  "onpointerdown",
  "onpointermove",
  "onpointerup",
  "onpointercancel",
];

/** @type {(node: Node) => string} */
const identity = (node) => `${node.nodeName} ${node instanceof Element ? (node.getAttribute("data-key") ?? "") : ""}`;

/** @type {(old: Node, fresh: Node) => void} */
function update(old, fresh) {
  if (!(old instanceof Element && fresh instanceof Element)) {
    if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  for (const handler of HANDLERS) Reflect.set(old, handler, Reflect.get(fresh, handler));
  if (old instanceof HTMLCanvasElement && fresh instanceof HTMLCanvasElement && fresh.height > 0) {
    const pen = old.getContext("2d");
    pen?.resetTransform();
    pen?.clearRect(0, 0, old.width, old.height);
    pen?.drawImage(fresh, 0, 0);
  }
  updateChildren(old, [...fresh.childNodes]);
}

/** @type {(parent: Element, fresh: Node[]) => void} */
function updateChildren(parent, fresh) {
  const spare = Map.groupBy([...parent.childNodes].reverse(), identity);
  const wanted = fresh.map((node) => {
    const old = spare.get(identity(node))?.pop();
    if (old) update(old, node);
    return old ?? node;
  });
  // In a form, a field that is named `remove` hides that method.
  for (const node of [...spare.values()].flat()) parent.removeChild(node);
  let next = parent.firstChild;
  for (const node of wanted) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/**
 * Siblings are matched by tag and `data-key`, in order.
 * @param {Element} parent
 * @param {Node[]} fresh
 */
export function morph(parent, fresh) {
  const [focused, selection] = [document.activeElement, getSelection()];
  const { anchorNode, anchorOffset, focusNode, focusOffset, isCollapsed } = selection ?? {};
  updateChildren(parent, fresh);
  // A row that has moved has lost both.
  if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
  const moved = selection?.anchorNode !== anchorNode || selection?.focusNode !== focusNode;
  if (moved && !isCollapsed && anchorNode?.isConnected && focusNode?.isConnected) {
    selection?.setBaseAndExtent(
      anchorNode,
      within(anchorNode, anchorOffset),
      focusNode,
      within(focusNode, focusOffset),
    );
  }
}

/** @type {(node: Node, offset?: number) => number} */
const within = (node, offset = 0) => Math.min(offset, node.nodeValue?.length ?? node.childNodes.length);
