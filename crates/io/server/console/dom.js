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

/** Shows what `describe` returns for the pointer's position, while it is over `element`. */
export function explain(element, describe) {
  const tip = $("#tip");
  element.addEventListener("pointerleave", () => (tip.hidden = true));
  element.addEventListener("pointermove", event => {
    tip.textContent = describe(event) ?? "";
    tip.hidden = !tip.textContent;
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 24)}px`;
    tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
  });
}
