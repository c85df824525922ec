// The key space over time. Account numbers are too sparse to be an axis, so every piece of the key
// space that was a range at any time in view gets a row of the same height. When there are more
// rows than pixels, a pixel shows the hottest of its rows, so that a hot spot cannot hide.

import { timePlot } from "./charts.js";
import { $, colour, explain } from "./dom.js";
import { count, startOf, timeOfDay } from "./format.js";

/** Rows lower than this many pixels get no borders. */
const ROOMY = 4;
/** No range is drawn thinner than this many pixels. */
const THINNEST = 3;
/** With more marks than this in view, they shrink to dots. */
const MOST_MARKS = 300;
const MARK_COLOURS = { split: "ink", merge: "grey", move: "violet", lease: "blue" };

export function heatMap(history) {
  let [rows, rowOf, top] = [[], new Map(), 1];

  const plot = timePlot($("#heat"), history, {
    height: 300,
    series: [{}],
    yScale: { range: () => [-rows.length || -1, 0] },
    yAxis: {
      size: (_, labels) => 14 + 7 * Math.max(8, ...(labels ?? []).map(label => label.length)),
      grid: { show: false },
      splits: () => rows.map((_, row) => -row).filter(row => row % Math.ceil(rows.length / 10) === 0),
      values: (_, splits) => splits.map(row => startOf(rows[-row])),
    },
    hooks: { draw: [draw] },
  });

  /** Calls `visit` with each range of a frame, and the pixels from its top to its bottom. */
  function eachRange({ shapes }, height, visit) {
    const pixel = shape => (shape ? Math.floor((shape.row * height) / rows.length) : height);
    shapes.forEach((shape, i) => visit(i, pixel(shape), Math.max(pixel(shapes[i + 1]), pixel(shape) + THINNEST)));
  }

  function draw({ ctx, bbox: { left, top: y, width, height } }) {
    if (!rows.length || width <= 0) return;
    const [ramp, scale] = [paintRamp(), uPlot.pxRatio];
    const isRoomy = height / rows.length >= ROOMY * scale;
    const xOf = time => Math.max(left, Math.round(plot.valToPos(time, "x", true)));
    const image = new ImageData(history.frames.length, height);
    const pixels = new Uint32Array(image.data.buffer);
    history.frames.forEach((frame, column) => {
      const [shades, borders] = [new Uint8Array(height), new Uint8Array(height)];
      eachRange(frame, height, (i, from, to) => {
        const shade = Number.isNaN(frame.loads[i]) ? 0 : 1 + Math.round(62 * Math.min(1, frame.loads[i] / top) ** 0.75);
        for (let row = from; row < to; row++) shades[row] = Math.max(shades[row], shade);
        borders[from] = isRoomy;
      });
      shades.forEach((shade, row) => {
        const pixel = row * image.width + column;
        pixels[pixel] = shade && ramp[shade];
        if (shade && borders[row]) image.data[4 * pixel + 3] = 110;
      });
    });
    const sheet = new OffscreenCanvas(image.width, image.height);
    sheet.getContext("2d").putImageData(image, 0, 0);

    ctx.save();
    ctx.imageSmoothingEnabled = false;
    history.frames.forEach(({ time, since }, column) => {
      const from = xOf(since);
      ctx.drawImage(sheet, column, 0, 1, height, from, y, xOf(time) - from, height);
    });
    ctx.strokeStyle = colour("card");
    ctx.lineWidth = scale;
    const areFew = history.marks.length <= MOST_MARKS;
    for (const [kind, hue] of Object.entries(MARK_COLOURS).reverse()) {
      ctx.fillStyle = colour(hue);
      for (const { time, place } of history.marks.filter(mark => mark.kind === kind && rowOf.has(mark.place))) {
        // A split or a merge happens at a border, and the others to a whole range.
        const row = rowOf.get(place) + (kind === "move" || kind === "lease" ? 0.5 : 0);
        outline(ctx, kind, xOf(time - 0.5), y + (row * height) / rows.length, (areFew ? 2.8 : 1.5) * scale);
        if (areFew) ctx.stroke();
        ctx.fill();
      }
    }
    ctx.restore();
  }

  explain(plot.over, ({ offsetX, offsetY }) => {
    const time = plot.posToVal(offsetX, "x");
    const frame = history.frames.find(it => it.time >= time);
    if (!frame || time < frame.since) return null;
    let found;
    eachRange(frame, plot.over.clientHeight, (i, from, to) => {
      if (from <= offsetY && offsetY < to && !(frame.loads[found] >= frame.loads[i])) found = i;
    });
    if (found === undefined) return null;
    const [range, load] = [frame.shapes[found], frame.loads[found]];
    return `Range ${range.id} at ${timeOfDay(frame.time)}
      Starts at ${startOf(range)}
      ${Number.isNaN(load) ? "No word of its load" : `${count(load)} operations a second`}
      ${range.leader === null ? "No leader among" : `Led by node ${range.leader}, of`} ${range.voters.join(", ")}`;
  });

  return () => {
    const shapes = new Set();
    history.frames.forEach(({ shapes: now }, i, frames) => {
      // Most ranges are where they were a frame ago, and comparing is far cheaper than hashing.
      const before = frames[i - 1]?.shapes ?? [];
      let at = 0;
      for (const shape of now) {
        while (before[at] !== shape && before[at]?.place < shape.place) at++;
        if (before[at] === shape) at++;
        else shapes.add(shape);
      }
    });
    const byPlace = new Map([...shapes].map(shape => [shape.place, shape]));
    rows = [...byPlace.keys()].sort().map(place => byPlace.get(place));
    rowOf = new Map(rows.map(({ place }, row) => [place, row]));
    shapes.forEach(shape => (shape.row = rowOf.get(shape.place)));
    top = fullHeat(history.frames, top);
    $("#ramp-top").textContent = `${count(top)}+ ops/s`;
    plot.setData([history.frames.map(it => it.time), history.frames.map(() => null)]);
  };
}

/** The load that gets the hottest colour: several times that of a typical busy range.
 * It keeps its `present` value while that is close enough, or the whole map would flicker. */
function fullHeat(frames, present) {
  const { loads } = frames.findLast(frame => frame.loads.some(load => load > 0)) ?? { loads: [] };
  const busy = loads.filter(load => load > 0).sort();
  const wanted = Math.max(100, 6 * (busy[busy.length >> 1] ?? 0));
  if (wanted / 1.5 < present && present < wanted * 3) return present;
  const decade = 10 ** Math.floor(Math.log10(wanted));
  return [1, 2, 5, 10].map(step => step * decade).find(round => round >= wanted);
}

/** Paints the legend in the style sheet's colours, and returns its pixels. */
function paintRamp() {
  const context = $("#ramp").getContext("2d", { willReadFrequently: true });
  const gradient = context.createLinearGradient(0, 0, 64, 0);
  colour("heat").split(" ").forEach((stop, i, all) => gradient.addColorStop(i / (all.length - 1), stop));
  context.fillStyle = gradient;
  context.fillRect(0, 0, 64, 1);
  return new Uint32Array(context.getImageData(0, 0, 64, 1).data.buffer);
}

function outline(ctx, kind, x, y, size) {
  const corners = {
    split: [[0, -1.3], [1.3, 0], [0, 1.3], [-1.3, 0]],
    merge: [[-1, -1], [1, -1], [1, 1], [-1, 1]],
    move: [[0, -1.3], [1.3, 1], [-1.3, 1]],
  }[kind];
  ctx.beginPath();
  if (corners) corners.forEach(([dx, dy]) => ctx.lineTo(x + dx * size, y + dy * size));
  else ctx.arc(x, y, size * 0.9, 0, 2 * Math.PI);
  ctx.closePath();
}
