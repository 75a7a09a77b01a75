// The nodes, with their backlog and headroom.

import { byId, bytes, duration, table } from "./dom.js";

function headroom(seconds) {
  if (seconds === null) {
    return null;
  }
  return Number.isFinite(Number(seconds)) && seconds < 86_400 ? duration(seconds * 1000) : "over 24 h";
}

/** The controller's word can be old, above all when it has no quorum, so a node is up only if it has just sent its figures. */
function stateOf(node) {
  if (node.state !== "up") {
    return node.state;
  }
  if (node.cpu_seconds === null) {
    return "not answering";
  }
  return node.caught_up ? "up" : "catching up";
}

export function showNodes(nodes) {
  const rows = nodes.map((node) => [
    node.node_id,
    stateOf(node),
    node.leaders,
    node.backlog_bytes === null ? null : `${bytes(node.backlog_bytes)} of ${bytes(node.budget_bytes)}`,
    node.drain_bytes_per_second === null ? null : `${bytes(node.drain_bytes_per_second)}/s`,
    headroom(node.headroom_seconds),
  ]);
  byId("nodes").replaceChildren(table(["node", "state", "leads", "not yet durable", "drain", "headroom"], rows));
  const up = nodes.filter((node) => node.state === "up" && node.cpu_seconds !== null);
  byId("summary").textContent = `${up.length} of ${nodes.length} nodes up`;
}
