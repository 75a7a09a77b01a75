// Each stage of the chosen table, with one square for each partition, coloured by its lag.

import { byId, duration, element } from "./dom.js";

const FIRST_STAGES = ["accepted", "replicated", "queryable", "durable"];
const UNPROVEN = -1;
const SHADES = [
  { upTo: UNPROVEN, colour: "#7a7f87", label: "no figure" },
  { upTo: 250, colour: "#bfe3ec", ink: "#15232d", label: "under 250 ms" },
  { upTo: 2000, colour: "#5fb4cc", ink: "#15232d", label: "2 s" },
  { upTo: 30_000, colour: "#14809e", label: "30 s" },
  { upTo: Number.POSITIVE_INFINITY, colour: "#e0622b", label: "more" },
];
const MAP_WIDTH = 600;
const MIN_NUMBERED_SIDE = 36;
const MAX_REASONS = 4;
const MAX_NAMED = 20;

export function drawLegend() {
  for (const shade of SHADES) {
    const swatch = element("span", "swatch");
    swatch.style.background = shade.colour;
    byId("legend").append(swatch, shade.label);
  }
}

function lagMap(lags) {
  const across = Math.ceil(Math.sqrt(lags.length * 1.6));
  const size = Math.floor(MAP_WIDTH / across);
  const canvas = Object.assign(element("canvas", ""), {
    width: across * size,
    height: Math.ceil(lags.length / across) * size,
  });
  const pen = canvas.getContext("2d");
  const side = size - Math.floor(size / 8);
  Object.assign(pen, { font: `${Math.min(28, side / 2)}px sans-serif`, textAlign: "center", textBaseline: "middle" });
  lags.forEach((lag, partition) => {
    const shade = SHADES.find(({ upTo }) => lag <= upTo);
    const [left, top] = [(partition % across) * size, Math.floor(partition / across) * size];
    pen.fillStyle = shade.colour;
    pen.fillRect(left, top, side, side);
    if (side >= MIN_NUMBERED_SIDE) {
      pen.fillStyle = shade.ink ?? "#ffffff";
      pen.fillText(String(partition), left + side / 2, top + side / 2);
    }
  });
  canvas.addEventListener("mousemove", (event) => {
    const scale = canvas.width / canvas.clientWidth / size;
    const partition = Math.floor(event.offsetY * scale) * across + Math.floor(event.offsetX * scale);
    const lag = lags[partition];
    canvas.title = lag === undefined ? "" : `partition ${partition}: ${lag === UNPROVEN ? "no figure" : duration(lag)}`;
  });
  return canvas;
}

function stageCard({ stage, lags }) {
  const unproven = lags.filter((lag) => lag === UNPROVEN).length;
  const worst = lags.reduce((most, lag) => Math.max(most, lag), 0);
  const note = unproven ? `${unproven} without a figure` : worst ? `worst lag ${duration(worst)}` : "caught up";
  return element("div", "", element("h3", "", stage), element("p", "", note), lagMap(lags));
}

function rank(stage) {
  return FIRST_STAGES.includes(stage) ? FIRST_STAGES.indexOf(stage) : FIRST_STAGES.length;
}

/** Names the worst partitions, under their reasons. */
function laggardText({ lags, late, behind }) {
  const reasons = [...Map.groupBy(behind, ({ reason }) => reason)].slice(0, MAX_REASONS).map(([reason, laggards]) => {
    const named = laggards.slice(0, MAX_NAMED).map(({ partition }) => partition);
    return { reason, named: named.sort((one, other) => one - other) };
  });
  const others = late - reasons.flatMap(({ named }) => named).length;
  const lines = [
    ...reasons.map(
      ({ reason, named }) => `${named.length > 1 ? "partitions" : "partition"} ${named.join(", ")}: ${reason}`,
    ),
    ...(others ? [`and ${others} more`] : []),
  ];
  return `${late} of ${lags.length} partitions behind; ${lines.join("; ")}`;
}

export function showStages({ tables, table, stages, reads_all: readsAll }) {
  const chooser = byId("table");
  if (tables.join("\n") !== [...chooser.options].map((option) => option.value).join("\n")) {
    chooser.replaceChildren(...tables.map((name) => new Option(name, name, false, name === table)));
  }
  if (!tables.length) {
    const why = readsAll ? "There are no tables yet. Create one in the SQL box below." : "This key may read no table.";
    byId("stages").replaceChildren(element("p", "", why));
    byId("behind").replaceChildren();
    return;
  }
  stages.sort((one, other) => rank(one.stage) - rank(other.stage));
  byId("stages").replaceChildren(...stages.map(stageCard));
  const alike = Map.groupBy(
    stages.filter(({ late }) => late > 0),
    laggardText,
  );
  byId("behind").replaceChildren(
    ...[...alike].map(([text, some]) => element("li", "", `${some.map(({ stage }) => stage).join(", ")}: ${text}`)),
  );
}
