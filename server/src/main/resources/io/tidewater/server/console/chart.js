// Draws a result's chart with uPlot. Every label has room for all of its digits.

import { isNumber } from "./api.js";
import { byId, element } from "./dom.js";
import { scaleOf } from "./scale.js";
import { hasNonFinite, MAX_BARS, MAX_ROWS, seriesOf } from "./series.js";
import uPlot from "./uplot.js";

export const COLOURS = [
  "#14809e",
  "#e0622b",
  "#7b5ea7",
  "#4c9a2a",
  "#c2417f",
  "#b8950f",
  "#3f6fd8",
  "#8a6a4f",
  "#2bb3a3",
];
const PLOT_HEIGHT = 240;
const FONT = "12px system-ui, sans-serif";
export const AXIS_LOOK = {
  font: FONT,
  stroke: "#7d8f9b",
  grid: { stroke: "#7d8f9b33", width: 1 },
  ticks: { show: false },
};
const MAX_LETTERS = 40;
const MIN_LINE_PIXELS = 6;
const DAY = 86_400;

/** Steps in seconds. Ticks are their multiples, so they fall on round times in UTC whatever the browser's zone. */
const TIME_STEPS = [
  ...[0.001, 0.01, 0.1, 1, 5, 15, 60, 300, 900, 3600, 10_800, 21_600, 43_200],
  ...[1, 2, 7, 14, 28, 91, 182, 365, 1461, 3652, 36_524, 365_242, 3_652_425].map((days) => days * DAY),
];

const ruler = Object.assign(document.createElement("canvas").getContext("2d"), { font: FONT });
let shown;

const widthOf = (labels) => Math.ceil(Math.max(1, ...(labels ?? []).map((label) => ruler.measureText(label).width)));

function timeLabel(seconds, step) {
  const [day, time] = new Date(Math.round(seconds * 1000)).toISOString().split("T");
  return step >= DAY ? day : `${time.slice(0, step >= 60 ? 5 : step >= 1 ? 8 : 12)}\n${day}`;
}

/** The axis along the bottom, and the room that its labels need to the left and right. */
function bottomAxis({ kind, labels, labelOf }, width) {
  if (kind === "times") {
    const values = (_plot, ticks, _axis, _space, step) => ticks.map((tick) => timeLabel(tick, step));
    return { margin: 45, axis: { incrs: TIME_STEPS, space: 100, values } };
  }
  if (kind === "numbers") {
    const room = widthOf([...labels.keys()].map(labelOf)) + 30;
    return { margin: room / 2, axis: { space: room, values: (_plot, ticks) => ticks.map(labelOf) } };
  }
  const names = [...labels.values()].map((name) =>
    [...name].length > MAX_LETTERS ? `${[...name].slice(0, MAX_LETTERS).join("")}…` : name,
  );
  const upright = widthOf(names) > (0.85 * width) / names.length;
  const axis = { splits: () => [...labels.keys()], values: () => names, space: 1, grid: { show: false } };
  return { margin: 10, axis: { ...axis, rotate: upright ? 90 : 0, size: upright ? widthOf(names) + 25 : 35 } };
}

/** The points of each run between gaps that is too narrow to show as a line. */
export function dottedPoints(plot, index) {
  const runs = [[]];
  plot.data[index].forEach((value, at) => {
    if (value === null) {
      runs.push([]);
    } else if (value !== undefined) {
      runs.at(-1).push(at);
    }
  });
  const pixelOf = (at) => plot.valToPos(plot.data[0][at], "x");
  return runs.filter((run) => run.length && pixelOf(run.at(-1)) - pixelOf(run[0]) < MIN_LINE_PIXELS).flat();
}

/** Each place, as often as any series has values there, with the number of the value. */
function slotsOf(series) {
  const places = [...new Set(series.flatMap(({ points }) => [...points.keys()]))].sort((one, other) => one - other);
  return places.flatMap((place) => {
    const length = 1 + Math.max(...series.map(({ repeats }) => repeats?.get(place)?.length ?? 0));
    return Array.from({ length }, (_, number) => [place, number]);
  });
}

/** To uPlot, null is a gap, and undefined is a slot that belongs to another series. */
const valueAt = ({ points, repeats }, [place, number]) =>
  number ? repeats.get(place)?.[number - 1] : points.get(place);

/** uPlot would span from zero to twice a single place, and leave out the repeats at the very end of a range. */
function rangeOf({ kind, labels, hasRepeats }, places) {
  if (kind === "bars") {
    return { range: [-0.5, labels.size - 0.5] };
  }
  if (places[0] === places.at(-1)) {
    const reach = kind === "times" ? 300 : 1;
    return { range: [places[0] - reach, places[0] + reach] };
  }
  return hasRepeats ? { range: (_plot, low, high) => [low - (high - low) / 100, high + (high - low) / 100] } : {};
}

/** Rows that share a place may be of different things, and so may their neighbours. No line joins any of those. */
function lookOf({ kind, hasRepeats }, colour) {
  if (kind === "bars") {
    return { fill: colour, width: 0, paths: uPlot.paths.bars({ size: [0.8] }), points: { show: false } };
  }
  return hasRepeats
    ? { paths: () => null, points: { show: true, fill: colour } }
    : { width: 2, points: { filter: dottedPoints, fill: colour } };
}

function draw(chart, series, box) {
  const isBars = chart.kind === "bars";
  const slots = slotsOf(series);
  const places = slots.map(([place]) => place);
  const { axis, margin } = bottomAxis(chart, box.clientWidth);
  const values = series.map((one) => slots.map((slot) => valueAt(one, slot)));
  const heights = values.flat().filter(isNumber);
  const { placeOf, labelOf } = scaleOf(isBars ? [0, ...heights] : heights);
  const data = values.map((line) => line.map((value) => (isNumber(value) ? placeOf(value) : isBars ? null : value)));
  const options = {
    width: box.clientWidth,
    height: PLOT_HEIGHT + (axis.size ?? 50),
    padding: [12, margin, 0, margin],
    scales: {
      x: { time: false, ...rangeOf(chart, places) },
      y: isBars ? { range: (_plot, low, high) => uPlot.rangeNum(Math.min(0, low), Math.max(0, high), 0.1, true) } : {},
    },
    cursor: { drag: { x: !isBars } },
    axes: [
      { ...AXIS_LOOK, ...axis },
      { ...AXIS_LOOK, values: (_plot, ticks) => ticks.map(labelOf), size: (_plot, labels) => widthOf(labels) + 15 },
    ],
    series: [
      {
        label: chart.kind === "times" ? "UTC" : "at",
        value: (_plot, place) => (place !== null && chart.labels.get(isBars ? Math.round(place) : place)) || "–",
      },
      ...series.map(({ label, points }, index) => ({
        label,
        stroke: COLOURS[index],
        value: (_plot, _value, _series, at) =>
          String((isBars ? [...points.values()][Math.round(places[at])] : values[index][at]) ?? "–"),
        ...lookOf(chart, COLOURS[index]),
      })),
    ],
  };
  return new uPlot(options, [places, ...data], box);
}

export function clearChart() {
  shown?.destroy();
  shown = undefined;
  byId("chart").replaceChildren();
}

function keyChooser(columns, rows, keys) {
  const others = [...columns.keys()].slice(1);
  const boxes = others.map((column) =>
    Object.assign(element("input", ""), { type: "checkbox", checked: keys.includes(column) }),
  );
  const labels = boxes.map((box, at) => element("label", "", box, columns[others[at]].name));
  const chooser = element("p", "", "A line for each:", ...labels);
  chooser.addEventListener("change", () => {
    const chosen = others.filter((_, at) => boxes[at].checked);
    fill(chooser.nextElementSibling, seriesOf(columns, rows, chosen), columns, rows);
  });
  return chooser;
}

function fill(box, chart, columns, rows) {
  const { series, hasRepeats, rowsLeftOut } = chart;
  shown?.destroy();
  box.replaceChildren();
  shown = series.length ? draw(chart, series.slice(0, COLOURS.length), box) : undefined;
  const notes = [
    hasRepeats && `Several rows have the same ${columns[0].name}, so no line joins the points.`,
    rowsLeftOut && `The chart has no place for ${rowsLeftOut} of the ${rows.length} rows.`,
    series.length > COLOURS.length && `The chart shows the first ${COLOURS.length} of ${series.length} series.`,
    hasNonFinite(columns, rows) && "The chart leaves out NaN and infinity.",
  ];
  box.append(...notes.filter(Boolean).map((note) => element("p", "", note)));
}

export function showChart(columns, rows) {
  const chart = seriesOf(columns, rows);
  if (rows.length > MAX_ROWS) {
    byId("chart").append(element("p", "", `A chart takes at most ${MAX_ROWS.toLocaleString("en")} rows.`));
  } else if (rows.length > MAX_BARS && columns[0].type === "TEXT" && rows.some((row) => row.some(isNumber))) {
    byId("chart").append(element("p", "", `A chart takes at most ${MAX_BARS} labels of text.`));
  }
  if (chart.series.length) {
    if (chart.keys && columns.length > 2) {
      byId("chart").append(keyChooser(columns, rows, chart.keys));
    }
    fill(byId("chart").appendChild(element("div", "")), chart, columns, rows);
  }
}

new ResizeObserver(() => shown?.setSize({ width: byId("chart").clientWidth, height: shown.height })).observe(
  byId("chart"),
);
