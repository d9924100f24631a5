// DOM construction. Strings always become text nodes, so memos and IDs cannot inject markup.

// Listeners are properties, so that a patch can replace them.
const LISTENER_PROPERTIES = ['onclick', 'onchange', 'onsubmit'];

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element[`on${name}`] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child !== undefined && child !== null && child !== false));
  return element;
}

/** Creates an element. A function in `attributes` is an event listener. Absent and false children are skipped. */
export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** Returns what identifies `node` among its siblings. Siblings with one key are matched in order. */
const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? node.classList?.[0] ?? ''}`;

function patchNode(current, next) {
  if (current.nodeType !== Node.ELEMENT_NODE) {
    if (current.data !== next.data) current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) current.toggleAttribute(name, next.hasAttribute(name));
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  for (const property of LISTENER_PROPERTIES) current[property] = next[property];
  patchChildNodes(current, [...next.childNodes]);
}

function patchChildNodes(parent, nextNodes) {
  const unmatchedByKey = Map.groupBy(parent.childNodes, getKey);
  const nodes = nextNodes.map((next) => {
    const current = unmatchedByKey.get(getKey(next))?.shift();
    if (current) patchNode(current, next);
    return current ?? next;
  });
  for (const node of [...unmatchedByKey.values()].flat()) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

/**
 * Updates the content of `parent` in place, which keeps the focus, typed text and scroll positions.
 * If the focused element is removed, the focus moves to the first link of its nearest remaining ancestor.
 */
export function patchChildren(parent, content) {
  const focusPath = [];
  for (let element = document.activeElement; parent.contains(element); element = element.parentElement) focusPath.push(element);
  patchChildNodes(parent, [...createElement('div', {}, content).childNodes]);
  // Focusing a date input again would move the cursor to its first part.
  if (document.activeElement === focusPath[0]) return;
  const remaining = focusPath.find((element) => element.isConnected);
  (remaining === focusPath[0] ? remaining : remaining.querySelector('a'))?.focus({ preventScroll: true });
}
