// Decides what a chart of a result shows: lines over times and numbers, and bars over anything else.

import { isNumber } from "./api.js";
import { textOf } from "./dom.js";
import { scaleOf } from "./scale.js";

export const MAX_BARS = 60;
export const MAX_ROWS = 20_000;

/** A time without an offset is UTC, as everywhere in Tidewater, and not the browser's time. */
function secondsOf(time) {
  const [fraction] = time.match(/\.\d+/) ?? [""];
  const whole = time.replace(fraction, "");
  return Date.parse(/T[\d:]+$/.test(whole) ? `${whole}Z` : whole) / 1000 + Number(fraction);
}

function numericColumns(columns, rows) {
  return [...columns.keys()].filter((column) => column > 0 && rows.some((row) => isNumber(row[column])));
}

/** JSON has them as text. */
export function hasNonFinite(columns, rows) {
  return numericColumns(columns, rows).some((column) => rows.some((row) => typeof row[column] === "string"));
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

/** Only the user can tell whether a column of numbers names lines, so at first those of other values do. */
function namingColumns(columns, rows) {
  const numeric = numericColumns(columns, rows);
  const varies = (column) => rows.some((row) => textOf(row[column]) !== textOf(rows[0][column]));
  return [...columns.keys()].filter((column) => column > 0 && !numeric.includes(column) && varies(column));
}

function lines(columns, allRows, placeOf, keys = namingColumns(columns, allRows)) {
  const rows = allRows.filter((row) => row[0] !== null && Number.isFinite(placeOf(row)));
  const values = numericColumns(columns, rows).filter((column) => !keys.includes(column));
  const groups = [...Map.groupBy(rows, (row) => textOf(keys.map((column) => row[column]))).values()];
  const series = groups.flatMap((group) => {
    const names = keys.map((column) => `${columns[column].name} ${textOf(group[0][column])}`);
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
  const hasRepeats = groups.some((group) => new Set(group.map(placeOf)).size < group.length);
  return { series, labels, keys, hasRepeats, rowsLeftOut: allRows.length - rows.length };
}

/** Each row has a slot for each bar, and an empty one after them. */
function bars(columns, rows) {
  const values = numericColumns(columns, rows);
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
 * `keys` are the columns whose values name the lines.
 */
export function seriesOf(columns, rows, keys) {
  if (rows.length < 2 || rows.length > MAX_ROWS) {
    return { series: [] };
  }
  if (/^(DATE|TIMESTAMP[^[]*)$/.test(columns[0].type)) {
    return { kind: "times", ...lines(columns, rows, (row) => secondsOf(row[0]), keys) };
  }
  if (rows.length <= MAX_BARS) {
    return { kind: "bars", ...bars(columns, rows) };
  }
  const { placeOf, labelOf } = scaleOf(rows.map((row) => row[0]).filter(isNumber));
  const chart = lines(columns, rows, (row) => (isNumber(row[0]) ? placeOf(row[0]) : Number.NaN), keys);
  return { kind: "numbers", labelOf, ...chart };
}
