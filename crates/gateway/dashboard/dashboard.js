import { drawChart } from "./chart.js";
import { formatQuantity, formatTime } from "./format.js";
import { MAX_DRAWN_SITE_COUNT, showMesh } from "./mesh.js";
import { getElement, pollResource } from "./poll.js";
import { showStatus } from "./status.js";
import { formatZone } from "./zones.js";

/** @typedef {{site_id: number, capacity_wh: number, is_reachable: boolean, cause: string, since_ms: number}} Outage */
/** @typedef {{is_current: boolean, outage_count: number, outages: Outage[]}} OutageList */
/** @typedef {{time_ms: number, message: string}} LogEvent */
/** @typedef {{time_ms: number, score: number | null, deviation_wh: number, recorded_s: number, unmeasured_s: number}} HourlyScore */

const MAX_ROW_COUNT = 200;
const MAX_ZONE_COUNT = 1_000;
const SCORE_COUNT = 48;

/**
 * Rebuilds the rows only if they differ, which keeps a selection of text.
 * @param {string} selector
 * @param {string[][]} rows
 */
function showRows(selector, rows) {
  const body = getElement(selector);
  const content = JSON.stringify(rows);
  if (body.dataset.content === content) return;
  body.dataset.content = content;
  body.replaceChildren(
    ...rows.map((cells) => {
      const row = document.createElement("tr");
      for (const cell of cells) row.insertCell().textContent = cell;
      return row;
    }),
  );
}

/** @param {OutageList} list */
function showOutages({ outages, outage_count: count, is_current: isCurrent }) {
  showRows(
    "#outages",
    outages.map((outage) => [
      String(outage.site_id),
      outage.is_reachable ? "out of service" : "unreachable",
      outage.cause,
      formatTime(outage.since_ms),
      formatQuantity(outage.capacity_wh, "Wh"),
    ]),
  );
  const summary = count > outages.length ? `First ${outages.length} of ${count}` : `${count || "None"}`;
  getElement("#outage-note").textContent = isCurrent ? summary : "Not current";
}

/** @param {import("./zones.js").ZoneList} list */
function showZones({ zones, zone_count: count }) {
  getElement("#zone-list").hidden = count === 0;
  showRows("#zones", zones.map(formatZone));
  getElement("#zone-note").textContent = count > zones.length ? `First ${zones.length} of ${count}` : `${count}`;
}

/** That of the newest status. */
let fleetTimeMs = 0;

/**
 * Lists the running step and the later ones.
 * @param {{order: {steps: {starts_at_ms: number, power_w: number, ramp_w_per_min: number}[]} | null}} baseline
 */
function showSteps({ order }) {
  const all = order?.steps ?? [];
  const steps = all.filter((_, index) => (all[index + 1] ?? all[index]).starts_at_ms > fleetTimeMs);
  const rows = steps
    .slice(0, MAX_ROW_COUNT)
    .map((step) => [
      formatTime(step.starts_at_ms),
      formatQuantity(step.power_w, "W"),
      step.ramp_w_per_min ? `${formatQuantity(step.ramp_w_per_min, "W")}/min` : "–",
    ]);
  showRows("#steps", rows);
  const summary = steps.length > rows.length ? `First ${rows.length} of ${steps.length} steps` : "";
  getElement("#step-note").textContent = steps.length ? summary : "None";
}

/** @param {LogEvent[]} events */
function showEvents(events) {
  showRows("#events", events.map((event) => [formatTime(event.time_ms), event.message]).reverse());
}

/** @param {HourlyScore[]} hours */
function showScores(hours) {
  const rows = hours.map((hour) => [
    formatTime(hour.time_ms).slice(0, -3),
    hour.score?.toFixed(3) ?? "–",
    formatQuantity(hour.deviation_wh, "Wh"),
    `${Math.round((hour.recorded_s - hour.unmeasured_s) / 60)} min`,
  ]);
  showRows("#scores", rows.reverse());
}

const rangeInput = /** @type {HTMLSelectElement} */ (getElement("#range"));
const getDurationS = () => Number(rangeInput.value);
/** @type {import("./chart.js").PowerSample[]} */
let powerSamples = [];
/** The time up to which the gateway is known to have stored its history. */
let historyTimeMs = Date.now();
const getHistoryTimeMs = () => historyTimeMs;

function showChart(samples = powerSamples) {
  powerSamples = samples;
  drawChart(getElement("#chart"), samples, getDurationS() * 1000);
}

pollResource({
  selector: "#figures",
  getPath: () => "v1/status",
  getPeriodMs: () => 500,
  handleBody: (/** @type {import("./status.js").Status} */ status) => {
    historyTimeMs = Date.now() - 1000 * status.history_lag_s;
    fleetTimeMs = status.fleet_time_ms;
    showStatus(status);
  },
  handleStale: () => showStatus(null),
});
const reloadChart = pollResource({
  selector: "#power",
  getPath: () => `v1/power/history?duration_s=${getDurationS()}`,
  getPeriodMs: () => Math.min(30_000, Math.max(1_000, getDurationS())),
  handleBody: showChart,
  getSourceTimeMs: getHistoryTimeMs,
});
rangeInput.addEventListener("change", () => {
  showChart([]);
  reloadChart();
});
new ResizeObserver(() => showChart()).observe(getElement("#power"));
pollResource({
  selector: "#outage-list",
  getPath: () => `v1/outages?limit=${MAX_ROW_COUNT}`,
  getPeriodMs: () => 2_000,
  handleBody: showOutages,
  handleStale: () => (getElement("#outage-note").textContent = ""),
});
pollResource({ selector: "#step-list", getPath: () => "v1/baseline", getPeriodMs: () => 2_000, handleBody: showSteps });
pollResource({
  selector: "#zone-list",
  getPath: () => `v1/zones?limit=${MAX_ZONE_COUNT}`,
  getPeriodMs: () => 2_000,
  handleBody: showZones,
});
pollResource({
  selector: "#mesh",
  getPath: () => `v1/mesh?limit=${MAX_DRAWN_SITE_COUNT}`,
  getPeriodMs: () => 2_000,
  handleBody: showMesh,
});
pollResource({
  selector: "#event-list",
  getPath: () => `v1/events/history?limit=${MAX_ROW_COUNT}`,
  getPeriodMs: () => 2_000,
  handleBody: showEvents,
  getSourceTimeMs: getHistoryTimeMs,
});
pollResource({
  selector: "#score-list",
  getPath: () => `v1/scores?limit=${SCORE_COUNT}`,
  getPeriodMs: () => 2_000,
  handleBody: showScores,
  getSourceTimeMs: getHistoryTimeMs,
});
