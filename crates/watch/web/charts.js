// The four charts over time, and the stream of tasks.

import { clock, count, element } from "./panels.js";

const PALETTE = ["#2b6cb0", "#dd8a1e", "#2f9e6e", "#c9485b", "#9b51b8", "#3fc1d6", "#8a6650", "#e98fc6", "#a9b324", "#394452"];
const [BLUE, ORANGE, GREEN] = PALETTE;
// As in style.css, which a canvas does not read.
const [FAINT, LINE, BAD] = ["#66727f", "#e3e7eb", "#c22f2f"];
const GREY = "#9aa5b1";
const CHART_HEIGHT_PX = 125;
const LEAST_SPAN_S = 30;
const STREAM_S = 2;
const STREAM_MARGIN_PX = 70;

const percent = (share) => `${Math.round(share * 100)}%`;
const ms = (value) => `${+value.toPrecision(2)} ms`;
const share = { format: percent, y: { range: (_, least, most) => [0, Math.max(1, most) * 1.04] } };

// The first series of each gives its headline.
const CHARTS = {
  utilisation: {
    ...share,
    series: [
      { label: "busy", of: (point) => point.busy, stroke: BLUE, fill: `${BLUE}22` },
      { label: "reserved", of: (point) => point.reserved, stroke: GREY },
    ],
  },
  calls: {
    format: count,
    y: { range: (_, least, most) => [0, Math.max(10, most * 1.1)] },
    series: [{ label: "finished", of: (point) => point.calls_per_s, stroke: BLUE, fill: `${BLUE}22` }],
  },
  overhead: {
    format: ms,
    y: { distr: 3, range: (_, least, most) => [0.01, Math.max(10, most * 1.5)] },
    series: [
      { label: "p99", of: (point) => point.overhead_p99_ms, stroke: BLUE },
      { label: "p50", of: (point) => point.overhead_p50_ms, stroke: GREEN },
      { label: "save p99", of: (point) => point.save_p99_ms, stroke: ORANGE },
    ],
  },
  local: { ...share, series: [{ label: "local", of: (point) => point.local, stroke: GREEN, fill: `${GREEN}22` }] },
};

let deaths = [];

function markDeaths(plot) {
  plot.ctx.fillStyle = BAD;
  for (const at of deaths.filter((at) => at >= plot.scales.x.min && at <= plot.scales.x.max)) {
    plot.ctx.fillRect(plot.valToPos(at, "x", true), plot.bbox.top, devicePixelRatio, plot.bbox.height);
  }
}

function makePlot(section, { format, y, series }) {
  const axis = { stroke: FAINT, font: "10px system-ui, sans-serif", grid: { stroke: "#eef1f4", width: 1 }, ticks: { show: false } };
  const shown = (value) => (value == null ? "" : format(value));
  const options = {
    width: 0,
    height: CHART_HEIGHT_PX,
    scales: { x: { range: (_, first, last) => [Math.min(first, last - LEAST_SPAN_S), last] }, y },
    axes: [
      { ...axis, size: 20, space: 70, values: (_, times) => times.map(clock) },
      { ...axis, size: 50, space: 22, values: (_, values) => values.map(shown) },
    ],
    series: [{}, ...series.map((one) => ({ width: 1.5, points: { show: false }, value: (_, it) => shown(it), ...one }))],
    padding: [8, 24, 0, 0],
    cursor: { drag: { x: false } },
    hooks: { draw: [markDeaths] },
  };
  return new uPlot(options, [[], ...series.map(() => [])], section);
}

export function drawCharts({ points, events }) {
  deaths = events.filter((event) => event.is_major && event.is_cause).map((event) => event.at_s);
  for (const [id, chart] of Object.entries(CHARTS)) {
    const section = document.getElementById(id);
    const latest = points.length ? chart.series[0].of(points.at(-1)) : null;
    section.querySelector("output").value = latest == null ? "–" : chart.format(latest);
    if (!points.length) continue;
    chart.plot ??= makePlot(section, chart);
    chart.plot.setSize({ width: section.querySelector("p").clientWidth, height: CHART_HEIGHT_PX });
    chart.plot.setData([points.map((point) => point.at_s), ...chart.series.map((one) => points.map(one.of))]);
  }
}

let colours = new Map();

// A function keeps its colour while it is in sight. The busiest newcomer has first choice.
function assignColours(spans) {
  const work = new Map();
  spans.forEach((span) => work.set(span.function, (work.get(span.function) ?? 0) + span.took_us));
  colours = new Map([...colours].filter(([name]) => work.has(name)));
  for (const name of [...work.keys()].filter((name) => !colours.has(name)).sort((a, b) => work.get(b) - work.get(a))) {
    const taken = [...colours.values()];
    colours.set(name, PALETTE.find((colour) => !taken.includes(colour)) ?? GREY);
  }
}

export function drawStream({ spans, at_s }) {
  const canvas = document.getElementById("stream");
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);

  const recent = spans.filter((span) => span.end_s > at_s - STREAM_S);
  assignColours(recent);
  const laneOf = (span) => `${span.node} ${span.worker}`;
  const lanes = [...new Set(recent.map(laneOf))].sort();
  const laneHeight = Math.min(16, height / lanes.length);
  const x = (at) => STREAM_MARGIN_PX + Math.max(0, 1 - (at_s - at) / STREAM_S) * (width - STREAM_MARGIN_PX);
  for (const node of new Set(recent.map((span) => span.node))) {
    const top = lanes.findIndex((lane) => lane.startsWith(node)) * laneHeight;
    pen.fillStyle = LINE;
    pen.fillRect(0, top, width, 1);
    pen.fillStyle = FAINT;
    pen.fillText(node, 0, top + 11);
  }
  for (const span of recent) {
    const [left, right] = [x(span.end_s - span.took_us / 1e6), x(span.end_s)];
    pen.fillStyle = colours.get(span.function);
    pen.fillRect(left, lanes.indexOf(laneOf(span)) * laneHeight + 1, Math.max(1.5, right - left), Math.max(1, laneHeight - 1));
  }

  const legend = [...colours.keys()].sort().flatMap((name) => {
    const swatch = element("i");
    swatch.style.background = colours.get(name);
    return [swatch, name];
  });
  document.getElementById("functions").replaceChildren(...(legend.length ? legend : ["Nothing has just finished."]));
}
