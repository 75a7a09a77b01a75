import { useKey } from "./api.js";
import { byId } from "./dom.js";
import { runQuery } from "./editor.js";
import { refreshNodes } from "./nodes.js";
import { drawLegend, refreshStages } from "./stages.js";
import { refreshToken } from "./token.js";

const REFRESH_MILLIS = 1000;

async function refresh() {
  try {
    if (!document.hidden) {
      await Promise.all([refreshNodes(), refreshStages(), refreshToken()]);
    }
    byId("trouble").textContent = "";
    byId("sign-in").hidden = true;
  } catch (error) {
    byId("trouble").textContent = error.code ? error.message : "This node does not answer";
    byId("sign-in").hidden = error.code !== "UNAUTHENTICATED";
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

onSubmit("sign-in", () => useKey(byId("key").value.trim()));
onSubmit("query", runQuery);
byId("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    byId("query").requestSubmit();
  }
});
byId("token").addEventListener("input", refreshToken);
byId("table").addEventListener("change", refreshStages);
drawLegend();
refresh();
