// Each stage of the chosen table, with one square for each partition, coloured by its lag.

import { select } from "./api.js";
import { byId, duration, element } from "./dom.js";

const FIRST_STAGES = ["accepted", "replicated", "queryable", "durable"];
const UNPROVEN = -1;
const SHADES = [
  { upTo: UNPROVEN, colour: "#7a7f87", label: "no figure" },
  { upTo: 250, colour: "#bfe3ec", label: "under 250 ms" },
  { upTo: 2000, colour: "#5fb4cc", label: "2 s" },
  { upTo: 30_000, colour: "#14809e", label: "30 s" },
  { upTo: Number.POSITIVE_INFINITY, colour: "#e0622b", label: "more" },
];
const MAP_WIDTH = 600;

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
  lags.forEach((lag, partition) => {
    pen.fillStyle = SHADES.find((shade) => lag <= shade.upTo).colour;
    pen.fillRect((partition % across) * size, Math.floor(partition / across) * size, side, side);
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

export async function refreshStages() {
  const names = (await select("SELECT DISTINCT table_name FROM system.partitions ORDER BY 1")).map(
    (row) => row.table_name,
  );
  const chooser = byId("table");
  if (names.join("\n") !== [...chooser.options].map((option) => option.value).join("\n")) {
    const chosen = chooser.value;
    chooser.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
  }
  if (!names.length) {
    byId("stages").replaceChildren(element("p", "", "There are no tables yet. Create one in the SQL box below."));
    byId("behind").replaceChildren();
    return;
  }
  const stages = await select(
    `SELECT stage, list(CASE WHEN position IS NULL THEN ${UNPROVEN} ELSE lag_ms END ORDER BY partition_id) AS lags,
            count(*) FILTER (behind) AS late, arg_max(partition_id, lag_ms) FILTER (behind) AS worst,
            arg_max(reason, lag_ms) FILTER (behind) AS reason
       FROM system.watermarks WHERE table_name = $1 GROUP BY stage ORDER BY stage`,
    chooser.value,
  );
  stages.sort((one, other) => rank(one.stage) - rank(other.stage));
  byId("stages").replaceChildren(...stages.map(stageCard));
  byId("behind").replaceChildren(
    ...stages
      .filter(({ late }) => late > 0)
      .map(({ stage, late, worst, reason }) =>
        element("li", "", `${stage}: ${late} behind, worst is partition ${worst}: ${reason}`),
      ),
  );
}
