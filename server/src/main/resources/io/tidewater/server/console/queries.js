// The statements that are running, and the latest slow ones, on all nodes.

import { poll } from "./api.js";
import { byId, duration, element, table } from "./dom.js";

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

/** The whole text shows under the pointer. */
function clipped(tag, text, maxLetters) {
  const letters = [...text];
  const shown = letters.length > maxLetters ? `${letters.slice(0, maxLetters).join("")}…` : text;
  return Object.assign(element(tag, "", shown), { title: text });
}

export async function refreshQueries() {
  const { queries, may_cancel: mayCancel } = await poll("/console/data/queries", {});
  const rows = queries.map((query) => [
    query.active && mayCancel ? cancelButton(query.query_id) : "",
    query.state,
    duration(query.elapsed_ms),
    query.node_id,
    query.principal,
    clipped("span", query.error ?? query.waited_for ?? "", 40),
    clipped("code", query.sql, 80),
  ]);
  byId("queries").replaceChildren(
    rows.length
      ? table(["", "state", "took", "node", "caller", "longest wait, or error", "statement"], rows)
      : element(
          "p",
          "",
          `None ${mayCancel ? "" : "that this key may see "}is running, or has lately taken over 50 ms.`,
        ),
  );
}
