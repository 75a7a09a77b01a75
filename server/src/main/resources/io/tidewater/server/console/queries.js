// The statements that are running, and the latest slow ones, on all nodes.

import { poll } from "./api.js";
import { byId, duration, element, table } from "./dom.js";

const MAX_LETTERS = 120;

function cancelButton(id) {
  const button = element("button", "quiet", "Cancel");
  button.addEventListener("click", async () => {
    button.disabled = true;
    try {
      await poll("/v1/sql", { sql: `CANCEL QUERY '${id.replaceAll("'", "''")}'` });
      await refreshQueries();
    } catch (error) {
      button.replaceWith(element("span", "error", error.message));
    }
  });
  return button;
}

function statement(sql) {
  const letters = [...sql];
  const shown = letters.length > MAX_LETTERS ? `${letters.slice(0, MAX_LETTERS).join("")}…` : sql;
  return Object.assign(element("code", "", shown), { title: sql });
}

export async function refreshQueries() {
  const { queries, may_cancel: mayCancel } = await poll("/console/data/queries", {});
  const rows = queries.map((query) => [
    query.active && mayCancel ? cancelButton(query.query_id) : "",
    query.state,
    duration(query.elapsed_ms),
    query.node_id,
    query.principal,
    statement(query.sql),
    query.error ?? query.waited_for ?? "",
  ]);
  byId("queries").replaceChildren(
    rows.length
      ? table(["", "state", "took", "node", "caller", "statement", "longest wait, or error"], rows)
      : element("p", "", "None is running, and none has lately taken over 50 ms."),
  );
}
