// Who writes the rows, and the background work that keeps failing.

import { poll } from "./api.js";
import { byId, duration, element, table } from "./dom.js";

const MAX_TABLES = 10;

export function clearLoad() {
  for (const id of ["table-load", "producer-load", "failures", "failure-count"]) {
    byId(id).replaceChildren();
  }
}

function showRates(tables, producers) {
  const rates = Object.entries(tables).sort(([, one], [, other]) => other - one);
  const total = rates.reduce((sum, [, rate]) => sum + Number(rate), 0);
  const figures = (rate) => [Number(Number(rate).toFixed(rate < 10 ? 1 : 0)), `${Math.round((100 * rate) / total)}%`];
  byId("table-load").replaceChildren(
    rates.length
      ? table(
          ["table", "rows/s", "share"],
          rates.slice(0, MAX_TABLES).map(([name, rate]) => [name, ...figures(rate)]),
        )
      : element("p", "", "No rows have been written in the last seconds."),
  );
  const rows = producers.map((each) => [
    each.producer || "(none)",
    each.table_name,
    each.principal ?? "",
    each.node_id,
    ...figures(each.rows_per_second),
  ]);
  byId("producer-load").replaceChildren(
    rows.length ? table(["producer", "table", "caller", "leader", "rows/s", "share"], rows) : "",
  );
}

export async function refreshLoad() {
  const { tables, producers, failures, failure_count: count } = await poll("/console/data/load", {});
  if (tables) {
    showRates(tables, producers);
  } else {
    byId("table-load").replaceChildren(element("p", "", "Rates need feature level 7."));
  }
  const rows = failures.map((each) => [
    each.node_id,
    each.table_name ?? "",
    each.task,
    duration(each.failing_seconds * 1000),
    each.error,
  ]);
  byId("failures").replaceChildren(
    count ? table(["node", "table", "task", "for", "error"], rows) : element("p", "", "None."),
  );
  byId("failure-count").textContent = count
    ? `${count} background ${count === 1 ? "task is" : "tasks are"} failing.`
    : "";
}
