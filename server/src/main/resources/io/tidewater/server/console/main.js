import { forgetKey, hasKey, poll, useKey } from "./api.js";
import { byId } from "./dom.js";
import { cancelQuery, repeatQuery, runQuery } from "./editor.js";
import { showNodes } from "./nodes.js";
import { drawLegend, showStages } from "./stages.js";
import { refreshToken } from "./token.js";

const REFRESH_MILLIS = 1000;

/** Figures that cannot be renewed are taken down, so that none passes for current. */
function clearFigures() {
  for (const id of ["summary", "nodes", "stages", "behind"]) {
    byId(id).replaceChildren();
  }
}

async function refreshOverview() {
  const table = byId("table").value;
  try {
    const overview = await poll("/console/data/overview", { table });
    showNodes(overview.nodes);
    if (table === byId("table").value) {
      showStages(overview);
    }
    byId("trouble").textContent = "";
    byId("sign-in").hidden = true;
  } catch (error) {
    clearFigures();
    byId("trouble").textContent = error.message;
    if (error.code === "UNAUTHENTICATED") {
      byId("sign-in").hidden = false;
    }
  }
  byId("sign-out").hidden = !hasKey();
}

async function refresh() {
  if (document.hidden) {
    clearFigures();
    byId("token-progress").replaceChildren();
  } else {
    await Promise.all([refreshOverview(), refreshToken()]);
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

onSubmit("sign-in", () => {
  useKey(byId("key").value);
  byId("key").value = "";
});
byId("sign-out").addEventListener("click", () => {
  forgetKey();
  location.reload();
});
onSubmit("query", runQuery);
byId("run-again").addEventListener("click", repeatQuery);
byId("cancel").addEventListener("click", cancelQuery);
byId("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    runQuery();
  }
});
byId("token").addEventListener("input", refreshToken);
byId("table").addEventListener("change", () => {
  byId("stages").replaceChildren();
  byId("behind").replaceChildren();
  refreshOverview();
});
drawLegend();
refresh();
