// Builds the page. Everything from the cluster goes in as text, never as markup.

import { isNumber } from "./api.js";

export const byId = (id) => document.getElementById(id);

/** Puts a new field in this one's place, since the browser's undo would bring back what the old one held. */
export function resetField(id) {
  const fresh = byId(id).cloneNode(true);
  fresh.value = fresh.defaultValue;
  byId(id).replaceWith(fresh);
}

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** As JSON, but with every digit of the numbers inside. */
function jsonOf(value) {
  if (isNumber(value)) {
    return String(value);
  }
  if (Array.isArray(value)) {
    return `[${value.map(jsonOf)}]`;
  }
  return value && typeof value === "object"
    ? `{${Object.entries(value).map(([name, inner]) => `${JSON.stringify(name)}:${jsonOf(inner)}`)}}`
    : JSON.stringify(value);
}

export function textOf(value) {
  return typeof value === "string" ? value : jsonOf(value);
}

function cell(value, isAmongNumbers) {
  if (value === null) {
    return element("td", isAmongNumbers ? "null number" : "null", "null");
  }
  if (value instanceof Element) {
    return element("td", "", value);
  }
  return element("td", isNumber(value) ? "number" : "", textOf(value));
}

export function table(names, rows) {
  const numeric = names.map((_, index) => rows.some((row) => isNumber(row[index])));
  const heads = names.map((name, index) => element("th", numeric[index] ? "number" : "", name));
  const lines = rows.map((row) => element("tr", "", ...row.map((value, index) => cell(value, numeric[index]))));
  return element("table", "", element("tr", "", ...heads), ...lines);
}

export function duration(millis) {
  if (millis < 1000) {
    return `${Math.round(millis)} ms`;
  }
  if (millis < 120_000) {
    return `${(millis / 1000).toFixed(1)} s`;
  }
  return millis < 7_200_000 ? `${Math.round(millis / 60_000)} min` : `${Math.round(millis / 3_600_000)} h`;
}

export function bytes(count) {
  const step = Math.min(4, Math.floor(Math.log2(Math.max(1, count)) / 10));
  return `${(count / 1024 ** step).toFixed(step ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][step]}`;
}
