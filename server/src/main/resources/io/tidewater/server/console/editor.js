// The SQL box. Running a statement cancels the one before it.

import { post } from "./api.js";
import { chart } from "./chart.js";
import { byId, duration, table } from "./dom.js";

const MAX_SHOWN_ROWS = 1000;
let running = new AbortController();

function show(answer, millis) {
  if (answer.token) {
    byId("query-status").textContent = `${answer.rows} written, ${answer.level}, in ${duration(millis)}`;
    byId("token").value = answer.token;
    return;
  }
  const { columns, rows } = answer;
  const shown = rows.length > MAX_SHOWN_ROWS ? ` (the first ${MAX_SHOWN_ROWS} are shown)` : "";
  byId("query-status").textContent = columns.length
    ? `${rows.length} ${rows.length === 1 ? "row" : "rows"} in ${duration(millis)}${shown}`
    : `Done in ${duration(millis)}`;
  byId("chart").append(...chart(columns, rows));
  byId("result").append(
    table(
      columns.map((column) => column.name),
      rows.slice(0, MAX_SHOWN_ROWS),
    ),
  );
}

export async function runQuery() {
  running.abort();
  running = new AbortController();
  const { signal } = running;
  for (const id of ["query-error", "chart", "result"]) {
    byId(id).replaceChildren();
  }
  byId("query-status").textContent = "Running…";
  const start = performance.now();
  try {
    show(await post("/v1/sql", { sql: byId("sql").value, timeout_ms: 300_000 }, signal), performance.now() - start);
  } catch (error) {
    if (!signal.aborted) {
      byId("query-status").textContent = "";
      byId("query-error").textContent = error.message;
    }
  }
}
