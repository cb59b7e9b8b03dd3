// Building the page. Strings only ever become text nodes, so a key or a type cannot turn into markup.

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function find(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) {
    throw new Error(`the page has no ${type.name} #${id}`);
  }
  return found;
}

/** @param {string} id */
export function part(id) {
  return find(id, HTMLElement);
}

/**
 * Leaves text that has not changed alone, so that it can be selected and copied.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  if (part(id).textContent !== text) {
    part(id).textContent = text;
  }
}

/**
 * Likewise for children.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function setChildren(parent, children) {
  children.forEach((child, i) => {
    const old = parent.children.item(i);
    if (!old) {
      parent.append(child);
    } else if (!old.isEqualNode(child)) {
      old.replaceWith(child);
    }
  });
  [...parent.children].slice(children.length).forEach((old) => old.remove());
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node|string)} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * A row of a table that can be picked, with the mouse or the keyboard.
 * @param {Element[]} cells
 * @param {() => void} onPick
 */
export function pickableRow(cells, onPick) {
  const row = element('tr', '', ...cells);
  row.tabIndex = 0;
  row.addEventListener('click', onPick);
  row.addEventListener('keydown', (event) => event.key === 'Enter' && onPick());
  return row;
}

/**
 * @param {string} tag
 * @param {Record<string, string|number>} attributes
 * @param {string} text
 */
export function shape(tag, attributes, text = '') {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) {
    made.setAttribute(name, String(value));
  }
  made.textContent = text;
  return made;
}
