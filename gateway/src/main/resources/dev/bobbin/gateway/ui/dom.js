// Builds elements from nodes and strings. No page parses HTML, so a string is always displayed as text.

const SQL_PREVIEW_LENGTH = 1000;

/** @typedef {Node | string} Content */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`The page has no element with ID ${id}`);
  return element;
}

/**
 * Shows an element with the text, or hides it if there is none. Unchanged text keeps the user's selection.
 * @param {string} id
 * @param {string | undefined} text
 */
export function setText(id, text) {
  const element = getElement(id);
  element.hidden = !text;
  if (element.textContent !== (text ?? "")) element.textContent = text ?? "";
}

/**
 * Makes the children of `parent` equal to `contents`. Unlike `replaceChildren`, it keeps the nodes that are already there,
 * and with them the user's selection, focus and click in progress. Elements correspond by `data-key`, or else by position.
 * @param {Element} parent
 * @param {Content[]} contents
 */
export function updateChildren(parent, ...contents) {
  const nodes = contents.map((content) => (typeof content === "string" ? new Text(content) : content));
  /** @type {(node: Node, index: number) => string} */
  const getKey = (node, index) =>
    `${node.nodeName} ${(node instanceof Element && node.getAttribute("data-key")) || index}`;
  const keys = new Set(nodes.map(getKey));
  const children = new Map([...parent.childNodes].map((child, index) => [getKey(child, index), child]));
  for (const [key, child] of children) if (!keys.has(key)) child.remove();
  for (const [index, node] of nodes.entries()) {
    const child = children.get(getKey(node, index));
    if (child) updateNode(child, node);
    const occupant = parent.childNodes.item(index);
    if (occupant !== child) parent.insertBefore(child ?? node, occupant);
  }
}

/**
 * @param {Node} target
 * @param {Node} source
 */
function updateNode(target, source) {
  if (!(target instanceof Element && source instanceof Element)) {
    if (target.nodeValue !== source.nodeValue) target.nodeValue = source.nodeValue;
    return;
  }
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes)
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  if ("onclick" in target && "onclick" in source) target.onclick = source.onclick;
  updateChildren(target, ...source.childNodes);
}

/** @param {string} state */
export function createBadge(state) {
  return createElement("span", { className: `badge ${state.toLowerCase().replaceAll(" ", "-")}` }, state);
}

/** @param {string} queryId */
export function createQueryLink(queryId) {
  return createElement("a", { href: `query.html?${queryId}` }, queryId);
}

/**
 * @param {string} queryId
 * @param {string | undefined} state
 */
export function createResumeNotice(queryId, state) {
  return createElement("span", {}, "Resumed as ", createQueryLink(queryId), " ", state ? createBadge(state) : "");
}

/** @param {Record<string, Content>} valuesByLabel */
export function createFacts(valuesByLabel) {
  const items = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
  return createElement("dl", {}, ...items);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Record<string, (row: Row) => Content>} cellsByHeading
 * @param {(row: Row) => string} [getKey] identifies a row whose position changes between updates
 */
export function createTable(rows, cellsByHeading, getKey) {
  const head = createElement(
    "tr",
    {},
    ...Object.keys(cellsByHeading).map((heading) => createElement("th", {}, heading)),
  );
  const body = rows.map((row) => {
    const element = createElement(
      "tr",
      {},
      ...Object.entries(cellsByHeading).map(([heading, createCell]) => {
        const cell = createElement("td", {}, createCell(row));
        // A narrow screen shows the heading in each cell.
        cell.dataset.heading = heading;
        return cell;
      }),
    );
    if (getKey) element.dataset.key = getKey(row);
    return element;
  });
  return createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...body));
}

/** @param {string} title */
export function setPageTitle(title) {
  document.title = `${title} · Bobbin`;
}

/** @param {string} text */
export function createShortText(text) {
  return createElement("span", { className: "short", title: text }, text);
}

/** @param {string} sql */
export function createSqlPreview(sql) {
  const preview = sql.replace(/\s+/g, " ").slice(0, SQL_PREVIEW_LENGTH);
  return createElement("code", { className: "preview", title: sql.slice(0, SQL_PREVIEW_LENGTH) }, preview);
}
