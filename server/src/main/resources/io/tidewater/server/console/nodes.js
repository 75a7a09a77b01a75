// The nodes, with their backlog and headroom.

import { select } from "./api.js";
import { byId, bytes, duration, table } from "./dom.js";

function headroom(seconds) {
  if (seconds === null) {
    return null;
  }
  return Number.isFinite(Number(seconds)) && seconds < 86_400 ? duration(seconds * 1000) : "not filling";
}

export async function refreshNodes() {
  const nodes = await select("SELECT * FROM system.nodes");
  const rows = nodes.map((node) => [
    node.node_id,
    node.state === "up" && !node.caught_up ? "catching up" : node.state,
    node.leaders,
    node.backlog_bytes === null ? null : `${bytes(node.backlog_bytes)} of ${bytes(node.budget_bytes)}`,
    node.drain_bytes_per_second === null ? null : `${bytes(node.drain_bytes_per_second)}/s`,
    headroom(node.headroom_seconds),
  ]);
  byId("nodes").replaceChildren(table(["node", "state", "leads", "not yet durable", "drain", "headroom"], rows));
  byId("summary").textContent = `${nodes.filter((node) => node.state === "up").length} of ${nodes.length} nodes up`;
}
