// Building elements. Text only ever goes in as text, so nothing from the books can become markup.

export const $ = (selector, within = document) => within.querySelector(selector);

/** An element such as `el("a.quiet", {href}, "text")`. The properties may be left out. */
export function el(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    const { style = {}, ...properties } = children.shift();
    Object.assign(element, properties);
    Object.entries(style).forEach(([key, value]) => element.style.setProperty(key, value));
  }
  element.append(...children.flat().filter(child => child != null && child !== false));
  return element;
}

/** Like `replaceChildren`, but keeps the nodes that are there, and with them a click, a selection or the focus.
 * Only text and attributes are copied, so listen for events on the `parent`. */
export function update(parent, ...children) {
  const old = [...parent.childNodes];
  children.forEach((child, i) => {
    const [now, wanted] = [old[i], child instanceof Node ? child : new Text(child)];
    if (!now) parent.append(wanted);
    else if (now.nodeName !== wanted.nodeName) now.replaceWith(wanted);
    else if (now instanceof Text) now.data === wanted.data || (now.data = wanted.data);
    else if (!now.isEqualNode(wanted)) updateElement(now, wanted);
  });
  old.slice(children.length).forEach(extra => extra.remove());
}

function updateElement(now, wanted) {
  now.getAttributeNames().filter(name => !wanted.hasAttribute(name)).forEach(name => now.removeAttribute(name));
  for (const { name, value } of wanted.attributes) {
    // The page's policy forbids setting `style` as an attribute.
    if (name === "style") now.style.cssText = value;
    else now.setAttribute(name, value);
  }
  update(now, ...wanted.childNodes);
}

/** Returns how to choose the `most` items with the highest `score`, for the rows of `host`. While the user points at
 * those rows, or has the focus or a selection among them, the same items keep their places. */
export function ranking(host, most, score) {
  let places = new Map();
  return items => {
    const isInUse = host.matches(":hover, :focus-within") || (!getSelection().isCollapsed && host.contains(getSelection().anchorNode));
    const place = item => (isInUse ? places.get(item.id) ?? most : 0);
    const chosen = items.toSorted((a, b) => place(a) - place(b) || score(b) - score(a)).slice(0, most);
    places = new Map(chosen.map((item, i) => [item.id, i]));
    return chosen;
  };
}

/** Headings that start with `#` are those of numbers. */
export function table(headings, rows) {
  const kinds = headings.map(heading => (heading.startsWith("#") ? "number" : ""));
  const row = (tag, cells) => el("tr", cells.map((cell, i) => el(`${tag}.${kinds[i]}`, cell)));
  const head = row("th", headings.map(heading => heading.replace("#", "")));
  return el("table", el("thead", head), el("tbody", rows.map(cells => row("td", cells))));
}

export const figures = pairs =>
  el("dl.figures", pairs.map(([name, value]) => el("div", el("dt", name), el("dd", value))));

export const accountLink = id => el("a", { href: `#statement/${id}` }, id);

/** Characters that cannot be seen or told apart, or that reorder their neighbours. One space between words is plain. */
const UNSEEN = /((?!(?<=\S) \S)[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}])/u;

/** A user's text, with each such character as its code point. */
export function spelledOut(text) {
  const code = character => `U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}`;
  return text.split(UNSEEN).map((part, i) => (i % 2 ? el("span.code-point", code(part)) : part));
}

/** A colour from the style sheet, for canvases. */
export const colour = name =>
  getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

/** Shows the tip again for where the pointer last was, if it is over something that has one. */
let showTip = null;

/** Shows what `describe` returns for the pointer's position, while it is over `element`. */
export function explain(element, describe) {
  const tip = $("#tip");
  element.addEventListener("pointerleave", hideTip);
  element.addEventListener("pointermove", event => {
    showTip = () => {
      tip.textContent = describe(event) ?? "";
      tip.hidden = !tip.textContent;
      tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 24)}px`;
      tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
    };
    showTip();
  });
}

export const refreshTip = () => showTip?.();

export function hideTip() {
  showTip = null;
  $("#tip").hidden = true;
}
