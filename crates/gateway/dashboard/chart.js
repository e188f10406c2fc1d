import { formatQuantity, formatTime } from "./format.js";

/** @typedef {{time_ms: number, commanded_w: number, delivered_w: number | null, unmeasured_s: number}} PowerSample */

/** The gateway returns about this many samples, at least a second apart. */
const MAX_SAMPLE_COUNT = 600;
const TIME_STEPS_S = [15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200, 86_400];
const MIN_LABEL_SPACING = 90;
/** In pixels. Ten minutes of a day are under 2 pixels on a phone. */
const MIN_BAND_WIDTH = 5;
const MARGIN = { left: 70, right: 12, top: 12, bottom: 24 };

/**
 * @param {string} name
 * @param {Record<string, string | number>} attributes
 */
export function createShape(name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, String(value));
  shape.textContent = text;
  return shape;
}

/**
 * Returns multiples of 1, 2 or 5 times a power of ten that enclose the values and zero.
 * @param {number[]} values
 */
function computePowerTicks(values) {
  const lowest = Math.min(0, ...values);
  const highest = Math.max(lowest + 1000, 0, ...values);
  const minStep = (highest - lowest) / 6;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  // The slack keeps a value just above a tick from adding a nearly empty row.
  const first = Math.floor(lowest / step + 0.05);
  const count = Math.ceil(highest / step - 0.05) - first + 1;
  return Array.from({ length: count }, (_, index) => (first + index) * step);
}

/**
 * Returns the maximal runs of steps that have no sample, or seconds without figures.
 * @param {PowerSample[]} samples Oldest first.
 * @param {number} stepMs
 */
function listUnmeasuredRanges(samples, stepMs) {
  /** @type {{startMs: number, endMs: number}[]} */
  const ranges = [];
  let measuredUntilMs = samples[0].time_ms;
  for (const { time_ms: timeMs, delivered_w: deliveredW, unmeasured_s: unmeasuredS } of samples) {
    if (deliveredW === null || unmeasuredS > 0) continue;
    if (timeMs > measuredUntilMs) ranges.push({ startMs: measuredUntilMs, endMs: timeMs });
    measuredUntilMs = timeMs + stepMs;
  }
  const endMs = samples[samples.length - 1].time_ms;
  if (endMs >= measuredUntilMs) ranges.push({ startMs: measuredUntilMs, endMs });
  return ranges;
}

/**
 * @param {Element} svg
 * @param {PowerSample[]} samples Oldest first.
 * @param {number} spanMs
 */
export function drawChart(svg, samples, spanMs) {
  if (samples.length === 0) return svg.replaceChildren();
  const right = svg.clientWidth - MARGIN.right;
  const bottom = svg.clientHeight - MARGIN.bottom;
  const endMs = samples[samples.length - 1].time_ms;
  const sampleStepMs = 1000 * Math.ceil(spanMs / MAX_SAMPLE_COUNT / 1000);
  const ticks = computePowerTicks(samples.flatMap((sample) => [sample.commanded_w, sample.delivered_w ?? 0]));
  const powerRange = ticks[ticks.length - 1] - ticks[0];
  const getX = (/** @type {number} */ timeMs) => right - ((endMs - timeMs) / spanMs) * (right - MARGIN.left);
  const getY = (/** @type {number} */ powerW) => bottom - ((powerW - ticks[0]) / powerRange) * (bottom - MARGIN.top);

  const shapes = ticks.flatMap((tick) => [
    createShape("path", { d: `M${MARGIN.left},${getY(tick)}H${right}` }),
    createShape("text", { x: MARGIN.left - 8, y: getY(tick) + 4, "text-anchor": "end" }, formatQuantity(tick, "W")),
  ]);
  const minStepS = ((spanMs / 1000) * MIN_LABEL_SPACING) / (right - MARGIN.left);
  const stepMs = 1000 * (TIME_STEPS_S.find((stepS) => stepS >= minStepS) ?? spanMs / 1000);
  for (let timeMs = Math.ceil((endMs - spanMs) / stepMs) * stepMs; getX(timeMs) < right - 20; timeMs += stepMs) {
    const position = { x: getX(timeMs), y: bottom + 20, "text-anchor": "middle" };
    shapes.push(createShape("text", position, formatTime(timeMs).slice(11)));
  }
  for (const range of listUnmeasuredRanges(samples, sampleStepMs)) {
    const [startX, endX] = [range.startMs, range.endMs].map((timeMs) => Math.max(getX(timeMs), MARGIN.left));
    const width = Math.max(endX - startX, MIN_BAND_WIDTH);
    const bounds = { x: (startX + endX - width) / 2, y: MARGIN.top, width, height: bottom - MARGIN.top };
    const band = createShape("rect", { class: "unmeasured", ...bounds });
    const title = `Figures are missing from ${formatTime(range.startMs)} to ${formatTime(range.endMs)}`;
    band.append(createShape("title", {}, title));
    shapes.push(band);
  }
  for (const series of /** @type {const} */ (["delivered", "commanded"])) {
    let previousMs = -Infinity;
    let path = "";
    for (const sample of samples) {
      const powerW = sample[`${series}_w`];
      if (powerW === null) continue;
      const isIncomplete = series === "delivered" && sample.unmeasured_s > 0;
      const point = `${getX(sample.time_ms)},${getY(powerW)}`;
      // A segment without length is drawn as a dot.
      path += isIncomplete || sample.time_ms - previousMs > sampleStepMs ? `M${point}h0` : `L${point}`;
      previousMs = isIncomplete ? -Infinity : sample.time_ms;
    }
    shapes.push(createShape("path", { class: series, d: path }));
  }
  svg.replaceChildren(...shapes);
}
