// How far the pasted token has got.

import { poll } from "./api.js";
import { byId, element } from "./dom.js";

function step([name, { waiting, unproven }]) {
  if (!waiting.length) {
    return element("span", "step reached", `${name} ✓`);
  }
  return element("span", "step", `${name}: ${unproven.length < waiting.length ? "waiting" : "unknown"}`);
}

function tableSteps({ table, stages }) {
  return element("div", "", ...Object.entries(stages).map(step), element("p", "", `in table ${table}`));
}

/** The old token's progress goes at once, so that it never passes for the new one's. */
export function setToken(token) {
  byId("token").value = token;
  tokenChanged();
}

export function tokenChanged() {
  byId("token-progress").replaceChildren();
  refreshToken();
}

export async function refreshToken() {
  const token = byId("token").value.trim();
  const shown = token
    ? await poll("/v1/progress", { tokens: [token] }).then(
        ({ tables }) => tables.map(tableSteps),
        (error) => [element("p", "error", error.message)],
      )
    : [];
  if (token === byId("token").value.trim()) {
    byId("token-progress").replaceChildren(...shown);
  }
}
