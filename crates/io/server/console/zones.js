// Zones and their nodes. In a large cluster a node shrinks to its interval, and only those that
// are unwell are named.

import { $, el, explain, update } from "./dom.js";
import { bytes, compact, count, millis, plural } from "./format.js";

const MOST_IN_DETAIL = 4;
const MOST_NAMED = 6;

/** Where an offset in milliseconds lies on a track, in percent. Both 4 ms and 250 ms must show. */
const along = ms => 50 + 50 * Math.max(-1, Math.min(1, Math.asinh(ms / 4) / Math.asinh(1200 / 4)));

export function zones(onChoose) {
  const host = $("#zones");
  let present = [];
  const nodeAt = ({ target }) => present.find(node => `node-${node.id}` === target.closest(".node")?.id);
  explain(host, event => nodeAt(event) && describe(nodeAt(event)));
  host.onclick = event => host.matches(".dense") && nodeAt(event) && onChoose(nodeAt(event).id);

  return ({ nodes }) => {
    present = nodes.filter(node => node.condition.name !== "retired");
    const zones = [...Map.groupBy(present, node => node.zone)].sort(([a], [b]) => a - b);
    const largest = Math.max(...zones.map(([, members]) => members.length));
    const isDense = largest > MOST_IN_DETAIL;
    host.classList.toggle("dense", isDense);
    host.style.setProperty("--row", `${Math.max(2, Math.min(10, Math.floor(160 / largest)))}px`);
    update(host, ...zones.map(([id, members]) => zone(id, members, isDense)));
  };
}

function zone(id, nodes, isDense) {
  const total = part => nodes.reduce((sum, node) => sum + node[part], 0);
  const summary = nodes.length > 1 ? `${plural(nodes.length, "node")} · ${plural(total("leases"), "lease")}` : "";
  const tick = ms => el("span", { style: { left: `${along(ms)}%` } }, String(ms).replace("-", "−"));
  return el("div.zone",
    el("header", el("h3", `Zone ${id}`), el("span.muted", summary)),
    el("div.ruler", [-500, -50, -5, 0, 5, 50, 500].map(tick)),
    nodes.map(node => el(`div.node.${node.condition.tone}`, { id: `node-${node.id}` }, track(node), !isDense && details(node))),
    isDense && ailing(nodes));
}

function track({ report, condition }) {
  if (condition.tone === "bad") return el("div.track");
  const [from, to] = [-report.epsilon, report.epsilon].map(end => along(report.offset + end));
  return el("div.track", el("i", { style: { left: `${from}%`, right: `${100 - to}%` } }));
}

function details({ id, condition, report, leases, load, bytes: size }) {
  const epsilon = condition.tone === "bad" ? "" : `ε ${millis(report.epsilon)}`;
  return [
    el("p", el("b", `Node ${id}${condition.tone && ` · ${condition.name}`}`), el("span", epsilon)),
    el("p.muted", `${plural(leases, "lease")} · ${compact(load)} ops/s · ${bytes(size)}`),
  ];
}

function ailing(nodes) {
  const groups = Map.groupBy(nodes.filter(node => node.condition.tone), node => node.condition.name);
  return [...groups].map(([name, alike]) => {
    const who = alike.length > MOST_NAMED ? plural(alike.length, "node") : `Node ${alike.map(it => it.id).join(", ")}`;
    return el(`p.ailing.${alike[0].condition.tone}`, `${who}: ${name}`);
  });
}

function describe({ id, http, condition, report, replicas, leases, load, bytes: size }) {
  const clock = report?.epsilon == null ? "No interval" : `${report.offset.toFixed(2)} ms ± ${millis(report.epsilon)}`;
  return `Node ${id}, ${condition.name}
    ${http}
    Clock: ${clock}
    ${plural(replicas, "replica")}, ${bytes(size)}
    ${plural(leases, "lease")}, ${count(load)} operations a second`;
}
