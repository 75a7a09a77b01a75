// The last hour of lag and latency. Each point is the worst node's.

import { poll } from "./api.js";
import { AXIS_LOOK, COLOURS, dottedPoints } from "./chart.js";
import { byId, duration } from "./dom.js";
import uPlot from "./uplot.js";

const HEIGHT = 150;
const MIN_MINUTES = 5;
const SERIES = {
  lag: ["durable", "view", "index", "replicated"],
  latency: ["write", "durable write", "short read", "query"],
};

const plots = new Map();

const timeText = (millis) => (millis < 10 ? `${Number(millis.toPrecision(2))} ms` : duration(millis));

/** Times differ by orders of magnitude, so the scale is logarithmic. A lag of nothing is drawn at its foot. */
function draw(box, names, data) {
  const options = {
    width: box.clientWidth,
    height: HEIGHT,
    scales: {
      x: { time: false, range: (_plot, oldest) => [Math.min(oldest, -MIN_MINUTES), 0] },
      y: { distr: 4, asinh: 1, range: (_plot, _low, high) => [0, 2 * Math.max(5, high)] },
    },
    cursor: { drag: { x: false } },
    axes: [
      {
        ...AXIS_LOOK,
        size: 30,
        values: (_plot, ticks) => ticks.map((tick) => (tick ? `${-tick} min ago` : "now")),
        space: 90,
      },
      {
        ...AXIS_LOOK,
        size: 60,
        splits: (_plot, _axis, _low, high) =>
          [0, 10, 100, 1000, 10_000, 60_000, 600_000].filter((tick) => tick <= high),
        filter: (_plot, ticks) => ticks,
        values: (_plot, ticks) => ticks.map(timeText),
      },
    ],
    series: [
      { label: "ago", value: (_plot, minutes) => (minutes === null ? "–" : duration(-minutes * 60_000)) },
      ...names.map((label, index) => ({
        label,
        stroke: COLOURS[index],
        width: 2,
        points: { show: false, filter: dottedPoints, fill: COLOURS[index] },
        value: (_plot, millis) => (millis === null ? "–" : timeText(millis)),
      })),
    ],
  };
  return new uPlot(options, data, box);
}

export function clearTrends() {
  for (const plot of plots.values()) {
    plot.destroy();
  }
  plots.clear();
}

export async function refreshTrends() {
  const hour = await poll("/console/data/trends", {});
  for (const [id, names] of Object.entries(SERIES)) {
    // A series has microseconds, the newest first, and a negative number where nothing was measured.
    const lines = names.map((name) => (hour[id][name] ?? []).map((micros) => (micros < 0 ? null : micros / 1000)));
    const minutes = lines[0].map((_, step) => (-step * hour.step_ms) / 60_000);
    const data = [minutes, ...lines].map((line) => line.toReversed());
    if (plots.has(id)) {
      plots.get(id).setData(data);
      plots.get(id).setSize({ width: byId(id).clientWidth, height: HEIGHT });
    } else {
      plots.set(id, draw(byId(id), names, data));
    }
  }
}
