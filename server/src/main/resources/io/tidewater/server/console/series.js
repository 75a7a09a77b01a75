// Decides what a chart of a result shows: lines over times and numbers, and bars over anything else.

import { isNumber } from "./api.js";
import { textOf } from "./dom.js";
import { scaleOf } from "./scale.js";

const MAX_BARS = 60;
const MAX_ROWS = 20_000;

/** A time without an offset is UTC, as everywhere in Tidewater, and not the browser's time. */
function secondsOf(time) {
  const [fraction] = time.match(/\.\d+/) ?? [""];
  const whole = time.replace(fraction, "");
  return Date.parse(/T[\d:]+$/.test(whole) ? `${whole}Z` : whole) / 1000 + Number(fraction);
}

function numericColumns(columns, rows, from) {
  return [...columns.keys()].filter((column) => column >= from && rows.some((row) => isNumber(row[column])));
}

/** Adds a place in each hole of a regular series, where the lines then break. */
function withHoles(places) {
  const steps = places.slice(1).map((place, index) => place - places[index]);
  const least = Math.min(...steps);
  const isHole = (step) => step > 1.5 * least;
  return steps.filter(isHole).length * 2 < steps.length
    ? places.flatMap((place, index) => (isHole(steps[index]) ? [place, place + least] : [place]))
    : places;
}

/**
 * How many columns tell the lines apart, counting the first. Columns without numbers do so wherever rows share a place. One with
 * numbers may hold readings that were sent twice, so it does only if it parts at least as many rows as it makes lines.
 */
function keyWidth(columns, rows) {
  const surplus = (width) => rows.length - new Set(rows.map((row) => textOf(row.slice(0, width)))).size;
  const numeric = numericColumns(columns, rows, 1);
  let width = 1;
  for (let wider = 2; wider <= numeric.at(-1) && surplus(width) > 0; wider++) {
    const takesNumbers = numeric.some((column) => column >= width && column < wider);
    const lineCount = new Set(rows.map((row) => textOf(row.slice(1, wider)))).size;
    if (surplus(width) - surplus(wider) >= (takesNumbers ? lineCount : 1)) {
      width = wider;
    }
  }
  return width;
}

function lines(columns, allRows, placeOf) {
  const rows = allRows.filter((row) => row[0] !== null && Number.isFinite(placeOf(row)));
  const firstValue = keyWidth(columns, rows);
  const values = numericColumns(columns, rows, firstValue);
  const groups = [...Map.groupBy(rows, (row) => textOf(row.slice(1, firstValue))).values()];
  const series = groups.flatMap((group) => {
    const names = group[0].slice(1, firstValue).map((name, index) => `${columns[index + 1].name} ${textOf(name)}`);
    const byPlace = Map.groupBy(group, placeOf);
    const places = withHoles([...byPlace.keys()].sort((one, other) => one - other));
    return values.map((column) => {
      const numbersAt = (place) => (byPlace.get(place) ?? []).map((row) => row[column]).filter(isNumber);
      return {
        label: [columns[column].name, ...names].join(", "),
        points: new Map(places.map((place) => [place, numbersAt(place)[0] ?? null])),
        repeats: new Map(places.map((place) => [place, numbersAt(place).slice(1)])),
      };
    });
  });
  const labels = new Map(rows.map((row) => [placeOf(row), textOf(row[0])]));
  return { series, labels, rowsLeftOut: allRows.length - rows.length };
}

/** Each row has a slot for each bar, and an empty one after them. */
function bars(columns, rows) {
  const values = numericColumns(columns, rows, 1);
  const named = [...columns.keys()].filter((column) => !values.includes(column));
  const series = values.map((column, slot) => ({
    label: columns[column].name,
    points: new Map(
      rows.map((row, index) => [
        index + (slot - (values.length - 1) / 2) / (values.length + 1),
        isNumber(row[column]) ? row[column] : null,
      ]),
    ),
  }));
  return { series, labels: new Map(rows.map((row, index) => [index, named.map((at) => textOf(row[at])).join(", ")])) };
}

/**
 * Gives `kind`, the `labels` of the places along the bottom, and `series`, each with a `label` and its `points` by place.
 * A line's further values at a place are its `repeats`. `rowsLeftOut` counts the rows that have no place. There are no series if the result does not suit a chart.
 */
export function seriesOf(columns, rows) {
  if (rows.length < 2 || rows.length > MAX_ROWS) {
    return { series: [] };
  }
  if (/^(DATE|TIMESTAMP[^[]*)$/.test(columns[0].type)) {
    return { kind: "times", ...lines(columns, rows, (row) => secondsOf(row[0])) };
  }
  if (rows.length <= MAX_BARS) {
    return { kind: "bars", ...bars(columns, rows) };
  }
  const { placeOf, labelOf } = scaleOf(rows.map((row) => row[0]).filter(isNumber));
  const chart = lines(columns, rows, (row) => (isNumber(row[0]) ? placeOf(row[0]) : Number.NaN));
  return { kind: "numbers", labelOf, ...chart };
}
