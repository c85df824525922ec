// Turns a series of overviews into rates, and into the changes between one and the next.
// It lives only as long as the page. Longer memory is a job for Prometheus.

import { millis, plural } from "./format.js";

/** Seconds that are kept, and the fewest that are shown. */
const [LONGEST, SHORTEST] = [300, 45];
/** Nodes report every second. After this many milliseconds one has been missed. */
const SILENT_AFTER = 1800;
/** This many changes of a kind at once are told as one event. */
const A_CROWD = 3;
const MOST_EVENTS = 200;
/** Seconds without an overview that are a gap, even if none has failed. */
const GAP = 8;

export class History {
  /** One for each overview: its time in seconds, the cluster's rates, and each range's load.
   * It stands for the time `since` the one before, unless it `endsGap`. */
  frames = [];
  /** Changes to ranges, for the heat map. */
  marks = [];
  /** Newest first. */
  events = [];
  #nodes = new Map();
  #ranges = new Map();
  #loads = new Map();
  /** How many seconds the cluster's clock is ahead of the page's. */
  #offset = performance.timeOrigin / 1000;
  #isMissing = false;

  /** Also gives each node of the overview its `condition`. */
  add(overview) {
    const time = overview.at / 1000;
    if (this.#isMissing) this.events.unshift({ time, kind: "good", text: "The cluster answered again" });
    overview.nodes.forEach(node => (node.condition = condition(node, overview.at)));
    const rates = this.#followNodes(overview, time);
    const ranges = this.#followRanges(overview, time);
    const earlier = this.frames.filter(frame => frame.time < time);
    const last = earlier.at(-1)?.time;
    // A node gives the same overview again for a moment.
    const endsGap = this.#isMissing || time - last > GAP || (this.frames[earlier.length]?.endsGap ?? false);
    const since = endsGap ? Math.max(last ?? 0, time - 1) : last ?? time - 1;
    this.frames = [...earlier, { time, since, endsGap, ...rates, ...ranges }];
    [this.#offset, this.#isMissing] = [time - performance.now() / 1000, false];

    const isRecent = it => it.time >= time - LONGEST;
    [this.frames, this.marks] = [this.frames.filter(isRecent), this.marks.filter(isRecent)];
    this.events.splice(MOST_EVENTS);
  }

  /** Notes that an overview has failed. */
  miss() {
    const time = this.#offset + performance.now() / 1000;
    if (!this.#isMissing) this.events.unshift({ time, kind: "bad", text: "The cluster stopped answering this page" });
    this.#isMissing = true;
  }

  /** The seconds that the charts cover. */
  get window() {
    const end = this.frames.at(-1)?.time ?? Date.now() / 1000;
    return [Math.min(this.frames[0]?.time ?? end, end - SHORTEST), end];
  }

  #followNodes({ nodes, bounds }, time) {
    const changes = new Map();
    const windows = nodes.flatMap(node => {
      const { report, condition } = node;
      const known = this.#nodes.get(node.id) ?? { condition };
      this.#nodes.set(node.id, known);
      if (condition.name !== known.condition.name) {
        changes.set(condition.name, [...(changes.get(condition.name) ?? []), node]);
      }
      known.condition = condition;
      if (report && report.at !== known.report?.at) {
        [known.window, known.report] = [between(known.report, report), report];
      }
      return known.window && condition.name !== "silent" ? [known.window] : [];
    });
    for (const alike of changes.values()) {
      const { tone, news } = alike[0].condition;
      const who = alike.length > 1 ? plural(alike.length, "node") : `Node ${alike[0].id}`;
      this.events.unshift({ time, kind: tone || "good", text: `${who} ${news}` });
    }
    return windows.length ? combine(windows, bounds) : {};
  }

  #followRanges({ ranges }, time) {
    const [before, loadsBefore] = [this.#ranges, this.#loads];
    const changes = { split: [], merge: [], move: [], lease: [], bad: [] };
    const loads = new Float32Array(ranges.length);
    [this.#ranges, this.#loads] = [new Map(), new Map()];
    let parent;
    const shapes = ranges.map(({ id, place, start, leader, voters, load }, index) => {
      const old = before.get(id);
      // Frames share the shapes that have not changed, which is nearly all of them.
      const same = old?.leader === leader && String(old?.voters) === String(voters);
      const shape = same ? old : { id, place, start, leader, voters };
      if (!old && parent) changes.split.push([shape, `Range ${id} split off range ${parent.id}`]);
      if (old && !same) noteChanges(old, shape, changes);
      if (old) parent = shape;
      // A new tenure takes a second to measure its load. Until then its keys keep their last.
      loads[index] = leader === null ? NaN : load ?? loadsBefore.get(id) ?? loadsBefore.get(parent?.id) ?? NaN;
      this.#loads.set(id, loads[index]);
      this.#ranges.set(id, shape);
      return shape;
    });
    for (const [id, gone] of before) {
      if (!this.#ranges.has(id)) changes.merge.push([gone, `Range ${id} merged into its neighbour`]);
    }
    Object.entries(changes).forEach(([kind, alike]) => this.#tell(time, kind, alike));
    return { shapes, loads };
  }

  #tell(time, kind, changes) {
    changes.forEach(([{ place }]) => this.marks.push({ time, kind, place }));
    const crowd = { split: "ranges split", merge: "ranges merged", move: "ranges moved", lease: "leases changed hands", bad: "ranges lost their leaders" };
    const texts = changes.length < A_CROWD ? changes.map(it => it[1]) : [`${changes.length} ${crowd[kind]}`];
    this.events.unshift(...texts.map(text => ({ time, kind, text })));
  }
}

function noteChanges(old, now, changes) {
  const only = (a, b) => a.voters.filter(node => !b.voters.includes(node)).join(", ");
  const [left, joined] = [only(old, now), only(now, old)];
  if (left || joined) {
    const nodes = list => `${list.includes(",") ? "nodes" : "node"} ${list}`;
    const way = `${left && ` from ${nodes(left)}`}${joined && ` to ${nodes(joined)}`}`;
    changes.move.push([now, `Range ${now.id} moved${way}`]);
  }
  if (now.leader === null && old.leader !== null) changes.bad.push([now, `Range ${now.id} lost its leader`]);
  if (now.leader !== null && now.leader !== old.leader) {
    changes.lease.push([now, `Range ${now.id}'s lease went to node ${now.leader}`]);
  }
}

function condition({ report, down, leaving, replicas }, now) {
  const is = (name, tone, news) => ({ name, tone, news });
  if (leaving && replicas === 0) return is("retired", "", "gave up the last replica");
  if (report && report.epsilon === null) return is("no clock", "bad", "lost the time");
  // This comes first, since a wrong clock also dates its reports wrongly.
  if (down) return is(down, "bad", `stopped serving: ${down}`);
  // Each end of this difference is off by up to its clock's ε.
  if (!report || now - report.at > SILENT_AFTER + report.epsilon) return is("silent", "bad", "fell silent");
  if (report.full) return is("full disk", "bad", "filled its disk, but for the reserve");
  if (report.stalled) return is("stalled", "bad", `saw range ${report.stalled} stop committing`);
  if (report.stuck_merge) return is("stuck merge", "bad", `found range ${report.stuck_merge} stuck in a merge`);
  if (report.broken_links?.length) {
    const peers = report.broken_links.join(", ");
    return is(`cut from ${peers}`, "warn", `lost the link to node ${peers}, and took a detour`);
  }
  if (report.suitability === "slow") return is("slow", "bad", "began to keep its peers waiting");
  if (report.epsilon >= 50) return is("wide clock", "warn", `widened to ε = ${millis(report.epsilon)}`);
  if (leaving) return is("leaving", "warn", "began to leave");
  if (!report.fit) return is("resting", "warn", "stopped taking leases for now");
  if (report.suitability === "probation") return is("on probation", "warn", "got quick again, and must stay so to get leases");
  if (report.suitability === "far") return is("far", "", "turned out too far from a quorum for leases");
  if (report.suitability === "standby") return is("standby", "", "left the leases to other zones");
  return is("serving", "", "returned to normal");
}

/** What a node did each second between two reports; nothing if it restarted in between. */
function between(old, now) {
  if (!old?.at || now.at <= old.at || now.outcomes < old.outcomes || now.reads < old.reads) return null;
  const rate = (after, before) => (Math.max(0, after - before) * 1000) / (now.at - old.at);
  return {
    commits: rate(now.outcomes, old.outcomes),
    reads: rate(now.reads, old.reads),
    redirects: rate(now.redirects, old.redirects),
    latency: now.latency.map((count, i) => rate(count, old.latency[i])),
    stages: now.stages.map((pair, i) => pair.map((total, j) => rate(total, old.stages[i][j]))),
  };
}

function combine(windows, bounds) {
  const sum = part => windows.reduce((total, window) => total + part(window), 0);
  const latency = windows[0].latency.map((_, i) => sum(it => it.latency[i]));
  const [p50, p99] = [0.5, 0.99].map(share => quantile(latency, bounds, share));
  const mean = (_, i) => sum(it => it.stages[i][1]) / sum(it => it.stages[i][0]) || 0;
  return {
    commits: sum(it => it.commits),
    reads: sum(it => it.reads),
    redirects: sum(it => it.redirects),
    p50,
    p99,
    stages: p50 === null ? null : windows[0].stages.map(mean),
  };
}

/** Interpolates within a bucket, as Prometheus does. */
function quantile(counts, bounds, share) {
  let rank = share * counts.reduce((a, b) => a + b);
  for (const [i, count] of counts.entries()) {
    const bottom = bounds[i - 1] ?? 0;
    if (count > 0 && rank <= count) return bottom + (((bounds[i] ?? bottom) - bottom) * rank) / count;
    rank -= count;
  }
  return null;
}
