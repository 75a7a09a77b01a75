import { forgetKey, hasKey, isRefusal, poll, useKey } from "./api.js";
import { byId, resetField } from "./dom.js";
import { cancelQuery, forgetQuery, repeatQuery, runQuery } from "./editor.js";
import { clearLoad, refreshLoad } from "./load.js";
import { forgetNodes, otherNodes, showNodes } from "./nodes.js";
import { refreshQueries } from "./queries.js";
import { drawLegend, showStages } from "./stages.js";
import { refreshToken, setToken, tokenChanged } from "./token.js";
import { clearTrends, refreshTrends } from "./trends.js";

const REFRESH_MILLIS = 1000;
const QUERIES_MILLIS = 2000;
const TRENDS_MILLIS = 10_000;

/** Whether the key in use has been refused, so that the page is cleared only once for it. */
let isKeyRefused = false;

/** The tab keeps these through a reload, unless it has a key, whose holder may not be the next to come. */
const KEPT_SQL = "tidewater.sql";
const KEPT_TABLE = "tidewater.table";

function clearQueries() {
  byId("queries").replaceChildren();
  byId("followers").replaceChildren();
}

/** Figures that cannot be renewed are taken down, so that none passes for current. */
function clearFigures() {
  for (const id of ["summary", "warnings", "nodes", "stages", "behind"]) {
    byId(id).replaceChildren();
  }
}

/** Nothing that one key was shown, or has typed, stays for the next. It needs no node. */
function clearPage() {
  resetField("sql");
  resetField("token");
  forgetQuery();
  setToken("");
  clearFigures();
  clearQueries();
  clearTrends();
  clearLoad();
  forgetNodes();
  sessionStorage.removeItem(KEPT_SQL);
  sessionStorage.removeItem(KEPT_TABLE);
  byId("table").replaceChildren();
}

async function refreshOverview() {
  const table = byId("table").value;
  try {
    const overview = await poll("/console/data/overview", {
      table: table || (sessionStorage.getItem(KEPT_TABLE) ?? ""),
    });
    showNodes(overview.nodes, overview.node_id);
    if (table === byId("table").value) {
      showStages(overview);
    }
    byId("trouble").textContent = "";
    byId("sign-in").hidden = true;
  } catch (error) {
    clearFigures();
    byId("trouble").replaceChildren(error.message, ...(isRefusal(error) ? [] : otherNodes()));
    if (error.code === "UNAUTHENTICATED") {
      byId("sign-in").hidden = false;
      if (hasKey() && !isKeyRefused) {
        isKeyRefused = true;
        clearPage();
      }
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

/** For the panels that ask every node for more. The overview says what is wrong if they fail. */
async function repeat(refreshPanel, clearPanel, millis) {
  const isShown =
    !document.hidden &&
    (await refreshPanel().then(
      () => true,
      () => false,
    ));
  if (!isShown) {
    clearPanel();
  }
  setTimeout(() => repeat(refreshPanel, clearPanel, millis), isShown ? millis : REFRESH_MILLIS);
}

function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

/** It also hears a field that has replaced the first. */
function onField(id, type, action) {
  document.addEventListener(type, (event) => event.target.id === id && action(event));
}

onSubmit("sign-in", () => {
  const key = byId("key").value;
  resetField("key");
  if (hasKey()) {
    clearPage();
  }
  useKey(key);
  isKeyRefused = false;
});
byId("sign-out").addEventListener("click", () => {
  forgetKey();
  resetField("key");
  clearPage();
  byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
});
// The browser may keep a page that is left, and show it again after a sign-out.
addEventListener("pagehide", () => {
  if (hasKey()) {
    clearPage();
  } else {
    sessionStorage.setItem(KEPT_SQL, byId("sql").value);
    sessionStorage.setItem(KEPT_TABLE, byId("table").value);
  }
});
byId("sql").value = sessionStorage.getItem(KEPT_SQL) ?? byId("sql").value;
onSubmit("query", runQuery);
byId("run-again").addEventListener("click", repeatQuery);
byId("cancel").addEventListener("click", cancelQuery);
onField("sql", "keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    runQuery();
  }
});
onField("sql", "input", () => {
  byId("repeat").hidden = true;
});
onField("token", "input", tokenChanged);
byId("table").addEventListener("change", () => {
  byId("stages").replaceChildren();
  byId("behind").replaceChildren();
  refreshOverview();
});
drawLegend();
refresh();
repeat(refreshQueries, clearQueries, QUERIES_MILLIS);
repeat(refreshLoad, clearLoad, QUERIES_MILLIS);
repeat(refreshTrends, clearTrends, TRENDS_MILLIS);
