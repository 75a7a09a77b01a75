// The statements that are running, and the latest slow ones, on all nodes.

import { poll } from "./api.js";
import { byId, duration, element, table } from "./dom.js";

const HEADS = ["", "state", "took", "node", "caller", "longest wait, or error", "statement"];
const MAX_ROWS = 500;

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

function newRow(id, mayCancel) {
  const row = element("tr", "", element("td", "", mayCancel ? cancelButton(id) : ""));
  row.dataset.id = id;
  return row;
}

/** The button stays in the page, so that it keeps a press or the focus, and the row its height. */
function update(row, query) {
  row.cells[0].style.visibility = query?.active ? "" : "hidden";
  if (!query) {
    row.cells[1].textContent = "no longer listed";
    return;
  }
  [
    query.in_doubt ? "outcome unknown" : query.state,
    duration(query.elapsed_ms),
    query.node_id,
    query.principal,
    clipped("span", query.error ?? query.waited_for ?? "", 40),
    clipped("code", query.sql, 80),
  ].forEach((value, index) => {
    (row.cells[index + 1] ?? row.insertCell()).replaceChildren(value);
  });
}

export async function refreshQueries() {
  const { queries, followers, may_cancel: mayCancel } = await poll("/console/data/queries", {});
  byId("followers").textContent = followers
    ? `Following new rows: ${followers}. They come last, if there is room.`
    : "";
  const box = byId("queries");
  const listed = new Map(queries.map((query) => [query.query_id, query]));
  // While someone may be aiming at a button, no row moves, and new ones come last.
  if (!box.querySelector("table:hover, table:focus-within")) {
    const none = `None ${mayCancel ? "" : "that this key may see "}is running, or has lately taken over 50 ms.`;
    box.replaceChildren(queries.length ? table(HEADS, []) : element("p", "", none));
  }
  for (const row of box.querySelectorAll("tr[data-id]")) {
    update(row, listed.get(row.dataset.id));
    listed.delete(row.dataset.id);
  }
  for (const [id, query] of listed) {
    if (box.firstChild.rows.length <= MAX_ROWS) {
      update(box.firstChild.appendChild(newRow(id, query.active && mayCancel)), query);
    }
  }
}
