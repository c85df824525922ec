// The charts of throughput and latency, drawn by uPlot. Their figures follow the pointer.

import { $, colour, el, figures, update } from "./dom.js";
import { compact, count, millis, tenths, timeOfDay } from "./format.js";

/** Leaves out a label that the right edge would cut. */
const times = (plot, all) => all.map(time => (plot.valToPos(time, "x") < plot.bbox.width / uPlot.pxRatio - 20 ? timeOfDay(time) : ""));

function axis(more) {
  const font = `11px ${getComputedStyle(document.body).fontFamily}`;
  const grid = { stroke: () => colour("grid"), width: 1 };
  return { font, stroke: () => colour("muted"), grid, ticks: { show: false }, gap: 6, ...more };
}

/** A plot over the history's window, which fills `host` and shares its cursor with the others. */
export function timePlot(host, history, { yAxis, yScale, series, ...more }) {
  const plot = new uPlot({
    width: host.clientWidth,
    padding: [8, 4, 0, 0],
    legend: { show: false },
    cursor: { y: false, points: { show: false }, drag: { x: false }, sync: { key: "time" } },
    scales: { x: { time: false, range: () => history.window }, y: yScale },
    axes: [
      axis({ size: 22, space: 90, incrs: [10, 15, 30, 60, 120, 300], values: times }),
      axis(yAxis),
    ],
    series: [{}, ...series],
    ...more,
  }, [[], ...series.map(() => [])], host);
  const fit = () => host.clientWidth && plot.setSize({ width: host.clientWidth, height: plot.height });
  new ResizeObserver(fit).observe(host);
  return plot;
}

const LINEAR = { range: (_, __, most) => uPlot.rangeNum(0, Math.max(10, most ?? 0), 0.1, true) };

/** Ten milliseconds must stay readable beside a failure's whole second. */
const DECADES = {
  distr: 3,
  range: (_, __, most) => [1, 10 ** Math.max(2, Math.ceil(Math.log10(most ?? 1)))],
  axis: { splits: (_, __, ___, top) => [1, 10, 100, 1e3, 1e4].filter(ms => ms <= top), filter: (_, all) => all },
};

/** Each line is its name, its colour, and how to read it from a frame. Returns how to redraw. */
function chart(host, history, { lines, show, tick, yScale, stacked = false }) {
  const legend = host.appendChild(el("div"));
  let frames = [];
  const showFigures = ({ cursor }) => {
    const frame = frames[cursor.idx ?? frames.length - 1] ?? {};
    const swatch = hue => el("i.swatch", { style: { background: `var(--${hue})` } });
    update(legend, figures(lines.map(([name, hue, read]) => [[swatch(hue), name], show(read(frame))])));
  };
  // A stack is drawn from the top down, each area over the one before.
  const drawn = stacked ? lines.toReversed() : lines;
  const plot = timePlot(host, history, {
    height: 132,
    yAxis: { size: 52, space: 26, values: (_, all) => all.map(tick), ...yScale.axis },
    yScale,
    series: drawn.map(([, hue]) => ({
      stroke: () => colour(hue),
      fill: () => colour(hue) + (stacked ? "" : "14"),
      width: stacked ? 0 : 1.5,
      points: { show: false },
    })),
    hooks: { setCursor: [showFigures] },
  });
  const height = (frame, index) => {
    const parts = drawn.slice(index, stacked ? undefined : index + 1).map(line => line[2](frame));
    return parts[0] == null ? null : parts.reduce((a, b) => a + b);
  };
  return () => {
    frames = history.frames.flatMap(frame => (frame.endsGap ? [{ time: frame.since }, frame] : [frame]));
    plot.setData([frames.map(it => it.time), ...drawn.map((_, i) => frames.map(it => height(it, i)))]);
    showFigures(plot);
  };
}

export function charts(history) {
  const field = name => frame => frame[name];
  const stage = index => frame => frame.stages?.[index];
  const tick = ms => (ms < 1000 ? `${ms} ms` : `${ms / 1000} s`);
  return [
    chart($("#throughput"), history, {
      lines: [["Commits", "teal"], ["Reads", "blue"], ["Redirects", "rose"]].map(
        ([name, hue]) => [name, hue, field(name.toLowerCase())]),
      show: count, tick: compact, yScale: LINEAR,
    }),
    chart($("#latency"), history, {
      lines: [["Median", "teal", field("p50")], ["99th percentile", "amber", field("p99")]],
      show: millis, tick, yScale: DECADES,
    }),
    chart($("#stages"), history, {
      lines: [["Queue", "rose"], ["Look-up", "violet"], ["Locks", "amber"], ["Replication", "blue"], ["Commit wait", "teal"]]
        .map(([name, hue], index) => [name, hue, stage(index)]),
      show: tenths, tick, yScale: LINEAR, stacked: true,
    }),
  ];
}
