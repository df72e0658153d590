// Cluster data enters the page only as text nodes.

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 */
export function createTable(headings, rows) {
  if (rows.length === 0) return createElement("span", "muted", "None reported.");
  const header = createElement("tr", "", ...headings.map((heading) => createElement("th", "", heading)));
  const body = rows.map((cells) => createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell))));
  return createElement("table", "", header, ...body);
}
