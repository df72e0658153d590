// Cluster data enters the page only as text nodes.

/** @typedef {Node | string} Content */

/**
 * @param {string} tag
 * @param {string} className
 * @param {...Content} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} text Text of any length, which may wrap anywhere. */
export function createText(text) {
  return createElement("span", "text", text);
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @param {string} id */
export function getSelect(id) {
  return /** @type {HTMLSelectElement} */ (getElement(id));
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {{ className?: string, keys?: string[], emptyText?: string }} options A row with a key keeps its element when it moves.
 */
export function createTable(headings, rows, { className = "records", keys, emptyText = "None." } = {}) {
  if (rows.length === 0) return createElement("span", "muted", emptyText);
  const header = createElement("tr", "", ...headings.map((heading) => createElement("th", "", heading)));
  const body = rows.map((contents, rowIndex) => {
    const cells = contents.map((content) => createElement("td", "", content));
    cells.forEach((cell, index) => (cell.dataset.heading = headings[index]));
    const row = createElement("tr", "", ...cells);
    if (keys) row.dataset.key = keys[rowIndex];
    return row;
  });
  return createElement("table", className, createElement("thead", "", header), createElement("tbody", "", ...body));
}

/**
 * Gives parent these children. Unlike replaceChildren, it leaves equal nodes untouched, so a selection in them stays.
 * @param {Node} parent
 * @param {...Content} contents
 */
export function updateChildren(parent, ...contents) {
  const children = contents.map((content) => (typeof content === "string" ? document.createTextNode(content) : content));
  const keys = new Set(children.map(getKey));
  for (const present of [...parent.childNodes]) {
    if (!keys.has(getKey(present))) present.remove();
  }
  children.forEach((child, index) => {
    const present = parent.childNodes[index];
    if (present?.nodeName === child.nodeName && getKey(present) === getKey(child)) updateNode(present, child);
    else parent.insertBefore(child, present ?? null);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {Node} node */
function getKey(node) {
  return node instanceof HTMLElement ? node.dataset.key : undefined;
}

/**
 * @param {Node} present
 * @param {Node} next
 */
function updateNode(present, next) {
  if (present.isEqualNode(next)) return;
  if (present instanceof Element && next instanceof Element) {
    for (const { name, value } of next.attributes) present.setAttribute(name, value);
    updateChildren(present, ...next.childNodes);
  } else {
    present.nodeValue = next.nodeValue;
  }
}

/**
 * Keeps the selected value among the options.
 * @param {HTMLSelectElement} select
 * @param {Map<string, string>} labels Each value's label.
 */
export function updateOptions(select, labels) {
  const selected = select.selectedOptions[0];
  const value = selected?.value;
  const options = new Map(labels);
  if (selected && !options.has(value)) options.set(value, selected.text);
  updateChildren(select, ...[...options].map(([optionValue, label]) => new Option(label, optionValue)));
  if (selected) select.value = value;
}
