// How far the pasted token has got.

import { post } from "./api.js";
import { byId, element } from "./dom.js";

function tableSteps({ table, stages }) {
  const steps = Object.entries(stages).map(([name, { waiting }]) =>
    element("span", waiting.length ? "step" : "step reached", waiting.length ? `${name}: waiting` : `${name} ✓`),
  );
  return element("div", "", ...steps, element("p", "", `in table ${table}`));
}

export async function refreshToken() {
  const token = byId("token").value.trim();
  const shown = token
    ? await post("/v1/progress", { tokens: [token], timeout_ms: 2000 }).then(
        ({ tables }) => tables.map(tableSteps),
        (error) => [element("p", "error", error.message)],
      )
    : [];
  if (token === byId("token").value.trim()) {
    byId("token-progress").replaceChildren(...shown);
  }
}
