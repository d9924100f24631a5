// DOM construction. Strings always become text nodes, so memos and IDs cannot inject markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child !== undefined && child !== null && child !== false));
  return element;
}

/** Creates an element. A function in `attributes` is an event listener. Absent and false children are skipped. */
export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

function patchNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (current.nodeType !== Node.ELEMENT_NODE || current.nodeName !== next.nodeName) {
    current.replaceWith(next);
    return;
  }
  for (const name of current.getAttributeNames()) current.toggleAttribute(name, next.hasAttribute(name));
  for (const { name, value } of next.attributes) current.setAttribute(name, value);
  patchChildren(current, [...next.childNodes]);
}

/** Updates the content of `parent` in place, which keeps focus, typed text, scroll positions and listeners. */
export function patchChildren(parent, content) {
  const currentNodes = [...parent.childNodes];
  const nextNodes = [...createElement('div', {}, content).childNodes];
  nextNodes.forEach((node, index) => (index < currentNodes.length ? patchNode(currentNodes[index], node) : parent.append(node)));
  currentNodes.slice(nextNodes.length).forEach((node) => node.remove());
}
