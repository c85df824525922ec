// The console. It asks its node for an overview of the cluster each second, and draws that.

import { call } from "./api.js";
import { openAudit, openStatement, suggestAccount } from "./books.js";
import { charts } from "./charts.js";
import { $, el, hideTip, refreshTip, update } from "./dom.js";
import { count, plural, timeOfDay } from "./format.js";
import { heatMap } from "./heat.js";
import { History } from "./history.js";
import { showLab } from "./lab.js";
import { nodeTable } from "./nodes.js";
import { rangeTable } from "./ranges.js";
import { zones } from "./zones.js";

/** Every range is asked for each overview, so a large cluster is asked less often. */
const pause = ranges => Math.min(5000, Math.max(1000, ranges / 2));

const LATE_AFTER = 1500;
/** How many of the nodes' conditions fit in the header. */
const MOST_NAMED = 3;

const history = new History();
const ranges = rangeTable();
const panels = [...charts(history), heatMap(history), zones(ranges.chooseNode), nodeTable(ranges.chooseNode), ranges.show, refreshTip];
const views = { cluster: draw, statement: openStatement, audit: openAudit };
let overview;

function draw() {
  if (overview && !$("#view-cluster").hidden && !document.hidden) panels.forEach(show => show(overview));
}

/** Adds the events that are new, and leaves the others as they are. */
function showEvents() {
  const [list, { events }] = [$("#events"), history];
  if (!events.length) return;
  const item = ({ time, kind, text }) => el("li", el("time", timeOfDay(time)), el(`i.mark.${kind}`), text);
  list.prepend(...events.filter(event => !event.item).map(event => (event.item = item(event))));
  [...list.children].slice(events.length).forEach(old => old.remove());
}

function showHealth(tone, text) {
  Object.assign($("#health"), { className: `pill ${tone}`, textContent: text });
}

function summarise({ cluster, node, nodes, ranges, advice }) {
  update($("#where"), `${cluster} · ${plural(ranges.length, "range")} · seen from node ${node}`);
  const members = nodes.filter(it => it.condition.name !== "retired");
  const withTone = tone => members.filter(it => it.condition.tone === tone);
  const unwell = [withTone("bad"), withTone("warn")].find(alike => alike.length);
  if (unwell) {
    const names = [...new Set(unwell.map(it => it.condition.name))];
    const named = names.length > MOST_NAMED ? [...names.slice(0, MOST_NAMED), "…"] : names;
    showHealth(advice ? "bad" : unwell[0].condition.tone, `${count(unwell.length)} of ${plural(members.length, "node")}: ${named.join(", ")}`);
  } else if (advice) {
    showHealth("bad", `${plural(members.length, "node")}, not at full strength`);
  } else {
    showHealth("good", `${plural(members.length, "node")} serving`);
  }
}

/** Fades the figures while an overview is overdue, and hides them once it has failed. */
async function poll() {
  const [began, view] = [performance.now(), $("#view-cluster")];
  const overdue = setTimeout(() => {
    view.classList.add("late");
    if (!$("#health").matches(".bad")) showHealth("warn", "The overview is overdue");
  }, LATE_AFTER);
  const answer = await call("GET", "console/overview").catch(error => error);
  clearTimeout(overdue);
  setTimeout(poll, pause(overview?.ranges.length ?? 0) - (performance.now() - began));
  view.classList.remove("late");
  view.classList.toggle("unknown", answer instanceof Error);
  const trouble = answer instanceof Error ? answer.message : answer.advice;
  $("#outage").hidden = !trouble;
  update($("#outage"), trouble ?? "");
  if (answer instanceof Error) {
    showHealth("bad", "No overview");
    history.miss();
    hideTip();
  } else {
    history.add((overview = answer));
    summarise(overview);
    suggestAccount(overview);
    draw();
  }
  showEvents();
  if (overview?.lab) showLab();
}

function route() {
  const [asked, ...question] = location.hash.slice(1).split("/");
  const chosen = Object.hasOwn(views, asked) ? asked : "cluster";
  for (const name of Object.keys(views)) {
    $(`#view-${name}`).hidden = name !== chosen;
    $(`nav [href="#${name}"]`).ariaCurrent = name === chosen ? "page" : null;
  }
  hideTip();
  views[chosen](...question.map(decoded));
}

/** Text that is badly escaped stays as it is, for its view to refuse. */
function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

addEventListener("hashchange", route);
document.addEventListener("visibilitychange", draw);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", draw);
poll();
route();
