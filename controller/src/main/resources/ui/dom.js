// Builds elements. Strings always become text nodes, never markup.

import { formatQuery } from "./api.js";

const removeEmpty = (children) => children.flat(2).filter((child) => child != null && child !== false);

/** The selector is a tag and its classes, such as "div.card.wide". */
export function createElement(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...removeEmpty(children));
  return element;
}

/** Leaves equal content in place, so that a refresh keeps the selected text and the scroll position. */
export function updateChildren(parent, ...children) {
  const next = parent.cloneNode(false);
  next.append(...removeEmpty(children));
  if (!next.isEqualNode(parent)) {
    parent.replaceChildren(...next.childNodes);
  }
}

export const createLink = (path, ...children) => Object.assign(createElement("a", ...children), { href: `#/${path}` });
export const createModelLink = (name) => createLink(`models/${encodeURIComponent(name)}`, name);
export const createWorkerLink = (id) => createLink(`workers${formatQuery({ id })}`, id);
export const createCard = (title, ...children) => createElement("section.card", createElement("h2", title), ...children);
export const createNote = (...children) => createElement("p.note", ...children);

/** The severity is "good", "warning", "bad" or "neutral". */
export const createBadge = (text, severity) => createElement(`span.badge.${severity}`, text);

export function createFigure(label, value, severity = "neutral") {
  return createElement(`div.figure.card.${severity}`, createElement("strong", value), createElement("span", label));
}

/** A column is [heading, function from a row to its content, optional class]. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const createCell = (tag, className, content) => createElement(className ? `${tag}.${className}` : tag, content);
  return createElement(
    "table",
    createElement("thead", createElement("tr", columns.map(([heading, , style]) => createCell("th", style, heading)))),
    createElement(
      "tbody",
      rows.map((row) => createElement("tr", columns.map(([, read, style]) => createCell("td", style, read(row))))),
    ),
  );
}

export function createSearchInput(label, value, onInput) {
  const input = Object.assign(createElement("input"), { type: "search", placeholder: label, ariaLabel: label, value });
  input.addEventListener("input", onInput);
  return input;
}

const NUMBER_FORMATS = [2, 1, 0].map((digits) => new Intl.NumberFormat("en-US", { maximumFractionDigits: digits }));

export const formatNumber = (value) => (value == null ? "–" : NUMBER_FORMATS[value < 1 ? 0 : value < 100 ? 1 : 2].format(value));
export const formatMillis = (value) => (value == null ? "–" : `${formatNumber(value)} ms`);
export const formatRate = (value) => (value == null ? "–" : `${formatNumber(value)}/s`);
export const formatMebibytes = (bytes) => `${formatNumber(bytes / 2 ** 20)} MiB`;
export const formatDigest = (digest) => digest.replace("sha256:", "").slice(0, 12);
export const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Returns the parts of the text, with those between backticks as code. */
export const formatCode = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", part) : part));
