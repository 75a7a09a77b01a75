// The SQL box. It runs one statement at a time, and repeats one that changes something only when asked to.

import { isRefusal, postOnce } from "./api.js";
import { clearChart, showChart } from "./chart.js";
import { byId, duration, table } from "./dom.js";
import { setToken } from "./token.js";

const MAX_SHOWN_ROWS = 1000;
const COMMENTS = /--.*|\/\*[\s\S]*?\*\//g;
const READS = /^[\s(]*(select|from|with|values|explain|describe|show)\b/i;
const MAY_HAVE_RUN = ["TIMEOUT", "UNAVAILABLE", "INTERNAL"];

const FORGOTTEN = Symbol("The page was cleared");

let running;

/** The last statement, if it has changed something or may have. */
let applied;

function showWritten({ level, token }, text) {
  byId("query-status").textContent = `${text}, ${level}`;
  setToken(token);
}

function show(answer, millis) {
  if (answer.token) {
    const verb = { ERASE: "erased", DELETE: "deleted", UPDATE: "updated" }[answer.command] ?? "written";
    showWritten(answer, `${answer.rows} ${verb} in ${duration(millis)}`);
    return;
  }
  const { columns, rows } = answer;
  const shown = rows.length > MAX_SHOWN_ROWS ? ` (the first ${MAX_SHOWN_ROWS} are shown)` : "";
  byId("query-status").textContent = columns.length
    ? `${rows.length} ${rows.length === 1 ? "row" : "rows"} in ${duration(millis)}${shown}`
    : `Done in ${duration(millis)}`;
  byId("result").append(
    table(
      columns.map((column) => column.name),
      rows.slice(0, MAX_SHOWN_ROWS),
    ),
  );
  showChart(columns, rows);
}

/** Returns whether the statement may have changed something all the same. */
function showFailure(error, changes) {
  const cause = isRefusal(error) ? error.message : running.signal.aborted ? "Cancelled" : "This node does not answer";
  const unsettled = changes && (!isRefusal(error) || MAY_HAVE_RUN.includes(error.code));
  const outcome = error.outcome ?? (unsettled ? "unknown" : "not_written");
  if (outcome === "written") {
    showWritten(error, "Written");
  } else {
    byId("query-status").textContent =
      outcome === "unknown"
        ? "Outcome unknown: it may have been applied, or still be. Check before you repeat it."
        : "";
  }
  byId("query-error").textContent = cause;
  return outcome !== "not_written";
}

function setRunning(controller) {
  running = controller;
  byId("run").disabled = Boolean(running);
  byId("cancel").hidden = !running;
  byId("repeat").hidden = true;
}

function clearResult() {
  clearChart();
  for (const id of ["query-status", "query-error", "result"]) {
    byId(id).replaceChildren();
  }
}

/** Takes down the statement and its answer, also one that is still on its way. */
export function forgetQuery() {
  running?.abort(FORGOTTEN);
  applied = undefined;
  byId("repeat").hidden = true;
  clearResult();
}

export async function runQuery() {
  const sql = byId("sql").value;
  if (running) {
    return;
  }
  if (sql.trim() === applied) {
    byId("repeat").hidden = false;
    return;
  }
  const changes = !READS.test(sql.replace(COMMENTS, " "));
  const attempt = new AbortController();
  setRunning(attempt);
  clearResult();
  if (changes) {
    setToken("");
  }
  byId("query-status").textContent = "Running…";
  const start = performance.now();
  try {
    await postOnce("/v1/sql", { sql, timeout_ms: 300_000 }, attempt.signal, changes).then(
      (answer) => {
        applied = answer.token || !answer.columns.length ? sql.trim() : undefined;
        show(answer, performance.now() - start);
      },
      (error) => {
        if (attempt.signal.reason !== FORGOTTEN) {
          applied = showFailure(error, changes) ? sql.trim() : undefined;
        }
      },
    );
  } finally {
    setRunning(undefined);
  }
}

export function repeatQuery() {
  applied = undefined;
  runQuery();
}

export function cancelQuery() {
  running?.abort();
}
