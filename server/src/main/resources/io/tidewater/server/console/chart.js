// Draws a result's numeric columns against its first column: lines over times and numbers, and bars over anything else.

import { isNumber } from "./api.js";

const WIDTH = 1300;
const HEIGHT = 220;
const LEFT = 70;
const TOP = 24;
const BOTTOM = HEIGHT - 22;
const COLOURS = ["#14809e", "#e0622b", "#7b5ea7", "#4c9a2a"];
const MAX_BARS = 60;
const MAX_POINTS = 20_000;
const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    made.setAttribute(name, value);
  }
  made.append(...children);
  return made;
}

function scale(values, from, to) {
  const low = Math.min(...values);
  const high = Math.max(...values);
  return { low, high, at: (value) => from + ((to - from) * (value - low)) / (high - low || 1) };
}

function lines(rows, series, y, place) {
  const sorted = rows.filter((row) => Number.isFinite(place(row))).sort((one, other) => place(one) - place(other));
  const x = scale(sorted.map(place), LEFT, WIDTH - 4);
  const label = (row, anchor) =>
    shape("text", { x: x.at(place(row)), y: HEIGHT - 4, "text-anchor": anchor }, String(row[0]));
  const paths = series.map((column, index) => {
    const points = sorted
      .filter((row) => isNumber(row[column]))
      .map((row) => `${x.at(place(row))},${y.at(row[column])}`);
    return shape("polyline", { points: points.join(" "), fill: "none", stroke: COLOURS[index], "stroke-width": 2 });
  });
  return sorted.length ? [...paths, label(sorted[0], "start"), label(sorted.at(-1), "end")] : [];
}

function bars(rows, series, y) {
  const slot = (WIDTH - LEFT) / rows.length;
  const width = (slot * 0.8) / series.length;
  return rows.flatMap((row, place) => [
    shape(
      "text",
      { x: LEFT + slot * (place + 0.5), y: HEIGHT - 4, "text-anchor": "middle" },
      String(row[0]).slice(0, slot / 7),
    ),
    ...series.map((column, index) => {
      const top = y.at(isNumber(row[column]) ? row[column] : 0);
      const x = LEFT + slot * (place + 0.1) + width * index;
      return shape("rect", {
        x,
        y: Math.min(top, y.at(0)),
        width,
        height: Math.abs(y.at(0) - top),
        fill: COLOURS[index],
      });
    }),
  ]);
}

/** Returns no element if the result does not suit a chart. */
export function chart(columns, rows) {
  const series = [...columns.keys()]
    .filter((column) => column > 0 && rows.some((row) => isNumber(row[column])))
    .slice(0, COLOURS.length);
  const overTime = /^(DATE|TIMESTAMP)/.test(columns[0]?.type);
  const asLines = overTime || (rows.length > MAX_BARS && isNumber(rows[0][0]));
  if (rows.length < 2 || rows.length > (asLines ? MAX_POINTS : MAX_BARS) || !series.length) {
    return [];
  }
  const values = rows.flatMap((row) => series.map((column) => row[column])).filter(isNumber);
  const y = scale(asLines ? values : [0, ...values], BOTTOM, TOP);
  const grid = [y.low, (y.low + y.high) / 2, y.high].flatMap((value) => [
    shape("line", { class: "grid", x1: LEFT, x2: WIDTH, y1: y.at(value), y2: y.at(value) }),
    shape("text", { x: LEFT - 8, y: y.at(value) + 4, "text-anchor": "end" }, brief.format(value)),
  ]);
  const legend = series.flatMap((column, index) => [
    shape("rect", { x: LEFT + 180 * index, y: 2, width: 10, height: 10, fill: COLOURS[index] }),
    shape("text", { x: LEFT + 180 * index + 15, y: 11 }, columns[column].name),
  ]);
  const marks = asLines
    ? lines(rows, series, y, (row) => (overTime ? Date.parse(row[0]) : Number(row[0] ?? Number.NaN)))
    : bars(rows, series, y);
  return [
    shape(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Chart of the result" },
      ...grid,
      ...legend,
      ...marks,
    ),
  ];
}
