// The table of the busiest nodes.

import { $, el, ranking, table, update } from "./dom.js";
import { bytes, count, plural } from "./format.js";

const MOST_SHOWN = 10;

export function nodeTable(onChoose) {
  const host = $("#nodes");
  const rank = ranking(host, MOST_SHOWN, node => node.load);
  host.onclick = ({ target }) => target.matches("button") && onChoose(target.value);

  return ({ nodes }) => {
    const present = nodes.filter(node => node.condition.name !== "retired");
    const shown = rank(present);
    const which = present.length > shown.length ? `the busiest ${shown.length} of ` : "";
    update($("#node-count"), which + plural(present.length, "node"));
    update(host, table(["Node", "Zone", "Condition", "#Leases", "#Size", "#Operations a second"], shown.map(row)));
  };
}

function row({ id, zone, condition, leases, bytes: size, load }) {
  const choose = el("button.link", { value: id, title: "List its ranges" }, `Node ${id}`);
  return [choose, zone, el(`span.condition.${condition.tone}`, condition.name), count(leases), bytes(size), count(load)];
}
