// The table of ranges: of those that match the filter, any that have no leader, and then the busiest.

import { $, accountLink, el, table } from "./dom.js";
import { bytes, count, plural, startOf } from "./format.js";

const MOST_SHOWN = 10;
const urgency = ({ leader, load }) => (leader === null ? Number.MAX_VALUE : load ?? 0);

export function rangeTable() {
  const filter = $("#range-filter");
  let ranges = [];

  function draw() {
    const [account, node] = [filter.account, filter.node].map(input => input.value.trim());
    let chosen = account ? holding(account) : ranges;
    if (node) chosen = chosen.filter(it => [...it.voters, ...(it.learners ?? [])].includes(Number(node)));
    const shown = chosen.toSorted((a, b) => urgency(b) - urgency(a)).slice(0, MOST_SHOWN);
    const most = ranges.reduce((most, range) => Math.max(most, range.load ?? 0), 1);
    const which = chosen.length > shown.length ? `the top ${shown.length} of ` : "";
    $("#range-count").textContent = which + plural(chosen.length, "range");
    const headings = ["Range", "First account", "Replicas, with the leaseholder marked", "Hot account", "#Size", "#Operations a second"];
    $("#ranges").replaceChildren(table(headings, shown.map(range => row(range, most))));
  }

  function holding(account) {
    const startsBy = range => range.start !== null && BigInt(range.start) <= BigInt(account);
    return /^\d+$/.test(account) ? [ranges.findLast(startsBy)].filter(Boolean) : [];
  }

  filter.oninput = draw;
  filter.onsubmit = event => event.preventDefault();
  return {
    show(overview) {
      ranges = overview.ranges;
      draw();
    },
    chooseNode(id) {
      filter.node.value = id;
      draw();
      filter.scrollIntoView({ behavior: "smooth" });
    },
  };
}

function row(range, most) {
  const { id, voters, learners = [], leader, hottest, load } = range;
  const replica = node => el(`span.replica.${node === leader ? "leads" : ""}`, node);
  return [
    id,
    startOf(range),
    [...voters.map(replica), ...learners.map(node => el("span.replica.learns", { title: "Moving here" }, node))],
    hottest ? accountLink(hottest) : "",
    bytes(range.bytes),
    leader === null ? el("span.pill.bad", "No leader") : [count(load), el("i.meter", { style: { "--share": `${(100 * (load ?? 0)) / most}%` } })],
  ];
}
