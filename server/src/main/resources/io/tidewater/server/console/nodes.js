// The nodes, with their load, backlog and headroom, and the warnings that follow from those.

import { byId, bytes, duration, element, table } from "./dom.js";

const FULL_CPU_PERCENT = 90;
const MAX_NAMED_NODES = 5;
const HEADS = [
  "node",
  "state",
  "leads",
  "CPU",
  "refusals/s",
  "writes waiting",
  "not yet durable",
  "drain",
  "room in the log",
];

/** From the last answer: the node that serves this page, and the others that were up. */
let known;

function headroom(seconds) {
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

function warning(nodes, test, text) {
  const names = nodes.filter(test).map((node) => node.node_id);
  const more = names.length > MAX_NAMED_NODES ? ` and ${names.length - MAX_NAMED_NODES} more` : "";
  return names.length ? [text(names.slice(0, MAX_NAMED_NODES).join(", ") + more)] : [];
}

const shown = (value, text) => (value === null || value === undefined ? "" : text(value));

export function showNodes(nodes, ownId) {
  const rows = nodes.map((node) => [
    node.node_id,
    stateOf(node),
    node.leaders,
    shown(node.cpu_percent, (percent) => `${percent}%`),
    shown(node.refusals_per_second, Math.ceil),
    shown(node.write_queue_bytes, bytes),
    shown(node.backlog_bytes, (backlog) => `${bytes(backlog)} of ${bytes(node.budget_bytes)}`),
    shown(node.drain_bytes_per_second, (drain) => `${bytes(drain)}/s`),
    shown(node.headroom_seconds, headroom),
  ]);
  byId("nodes").replaceChildren(table(HEADS, rows));
  const up = nodes.filter((node) => node.state === "up" && node.cpu_seconds !== null);
  byId("summary").textContent = `${up.length} of ${nodes.length} nodes up`;
  byId("warnings").textContent = [
    ...warning(
      nodes,
      (node) => node.store_down,
      (names) => `The object store is down for ${names}, so new rows are not becoming durable.`,
    ),
    ...warning(
      nodes,
      (node) => node.cpu_percent >= FULL_CPU_PERCENT,
      (names) => `The CPU is at its limit on ${names}.`,
    ),
    ...warning(
      nodes,
      (node) => node.refusals_per_second > 0,
      (names) => `Requests are being refused by ${names}.`,
    ),
  ].join(" ");
  known = { ownId, others: up.filter((node) => node.node_id !== ownId).slice(0, MAX_NAMED_NODES) };
}

/** What follows the news that this page's node does not answer. */
export function otherNodes() {
  if (!known) {
    return [];
  }
  const links = known.others.map((node) =>
    Object.assign(element("a", "", node.node_id), { href: `${location.protocol}//${node.http}/` }),
  );
  return [`. It is ${known.ownId}.`, links.length ? " Try" : "", ...links.flatMap((link) => [" ", link])];
}

export function forgetNodes() {
  known = undefined;
}
