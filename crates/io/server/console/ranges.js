// The table of ranges: of those that match the filter, any that have no leader, and then the busiest.

import { $, accountLink, el, ranking, table, update } from "./dom.js";
import { bytes, count, digits, plural, startOf } from "./format.js";

const MOST_SHOWN = 10;
const urgency = ({ leader, load }) => (leader === null ? Number.MAX_VALUE : load ?? 0);

export function rangeTable() {
  const filter = $("#range-filter");
  const rank = ranking($("#ranges"), MOST_SHOWN, urgency);
  let ranges = [];

  function draw() {
    const [account, node] = [filter.account, filter.node].map(input => digits(input.value));
    let chosen = account ? holding(account) : ranges;
    if (node) chosen = chosen.filter(it => [...it.voters, ...(it.learners ?? [])].includes(Number(node)));
    const shown = rank(chosen);
    const most = ranges.reduce((most, range) => Math.max(most, range.load ?? 0), 1);
    const which = chosen.length > shown.length ? `the top ${shown.length} of ` : "";
    update($("#range-count"), which + plural(chosen.length, "range"));
    const headings = ["Range", "First account", "Replicas, with the leaseholder marked", "Hot account", "#Size", "#Operations a second"];
    update($("#ranges"), table(headings, shown.map(range => row(range, most))));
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
