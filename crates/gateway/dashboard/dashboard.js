import { WINDOW_MS, drawChart } from "./chart.js";
import { formatQuantity, formatTime } from "./format.js";

/**
 * The fields of the API's types that this page reads.
 * @typedef {object} Status
 * @property {string} gateway
 * @property {number} fleet_time_ms
 * @property {boolean} is_fresh
 * @property {number | null} age_s
 * @property {boolean} holds_command
 * @property {{expires_in_ms: number} | null} setpoint
 * @property {number} commanded_w
 * @property {number | null} delivered_w
 * @property {number | null} shortfall_w
 * @property {boolean} is_shortfall_persistent
 * @property {number | null} available_discharge_w
 * @property {number | null} available_charge_w
 * @property {number} site_count
 * @property {number | null} unreachable_site_count
 * @property {number | null} unreachable_capacity_wh
 * @property {number} gateway_count
 * @property {string[]} reachable_gateways
 * @property {"unknown" | "idle" | "balanced" | "limited_by_power"} balancing
 * @property {number | null} unbalanced_site_count
 * @property {{due_interval: number | null, saved_site_count: number, counted_site_count: number}} settlement
 */
/** @typedef {{site_id: number, capacity_wh: number, is_reachable: boolean, cause: string, since_ms: number}} Outage */
/** @typedef {{is_current: boolean, outage_count: number, outages: Outage[]}} OutageList */
/** @typedef {{time_ms: number, kind: string, message: string}} LogEvent */
/** @typedef {"" | "good" | "warning" | "critical"} Severity */

const MAX_ROW_COUNT = 200;
/** The gateway sends a status twice a second. */
const SILENCE_TIMEOUT_MS = 3_000;
const OUTAGE_PERIOD_MS = 2_000;

/** @type {import("./chart.js").PowerSample[]} */
let samples = [];
/** @type {EventSource | undefined} */
let stream;
let silenceTimer = 0;

/** @param {string} selector */
function getElement(selector) {
  const element = document.querySelector(selector);
  if (element === null) throw new Error(`no element matches ${selector}`);
  return element;
}

/**
 * Replaces the text only if it differs, so that a screen reader announces changes only.
 * @param {string} text
 * @param {Severity} severity
 * @param {boolean} isFresh
 */
function showState(text, severity, isFresh) {
  const state = getElement("#state");
  if (state.textContent !== text) state.textContent = text;
  state.className = severity;
  document.body.classList.toggle("stale", !isFresh);
}

/**
 * @param {string} id
 * @param {string} value
 * @param {string} detail
 * @param {Severity} severity
 */
function showTile(id, value, detail, severity = "") {
  Object.assign(getElement(`#${id} .value`), { textContent: value, className: `value ${severity}` });
  getElement(`#${id} .detail`).textContent = detail;
}

/** @param {Status} status */
function showStatus(status) {
  if (!status.is_fresh) showState("No fresh figures", "critical", false);
  else if (!status.holds_command) showState("No gateway majority: the command is not delivered here", "critical", true);
  else showState("Holds the command", "good", true);
  getElement("#source").textContent = [
    `Gateway ${status.gateway}`,
    `${status.reachable_gateways.length} of ${status.gateway_count} gateways reachable`,
    status.age_s === null ? "no round has finished" : `figures ${status.age_s.toFixed(1)} s old`,
  ].join(" · ");

  const { setpoint, settlement } = status;
  const formatPower = (/** @type {number | null} */ powerW) => formatQuantity(powerW, "W");
  if (setpoint === null) showTile("commanded", "None", "No unexpired setpoint");
  else
    showTile("commanded", formatPower(status.commanded_w), `Valid for ${Math.ceil(setpoint.expires_in_ms / 1000)} s`);
  const limits = `${formatPower(status.available_discharge_w)} discharge, ${formatPower(status.available_charge_w)} charge`;
  showTile("delivered", formatPower(status.delivered_w), `Available: ${limits}`);
  const shortfall = formatPower(status.shortfall_w);
  if (status.is_shortfall_persistent) showTile("shortfall", shortfall, "Beyond tolerance for over 10 s", "critical");
  else showTile("shortfall", shortfall, "Commanded minus delivered");
  showTile(
    "unreachable",
    `${status.unreachable_site_count ?? "–"} of ${status.site_count}`,
    `${formatQuantity(status.unreachable_capacity_wh, "Wh")} of capacity`,
    status.unreachable_site_count ? "warning" : "",
  );
  if (status.balancing === "unknown") showTile("balancing", "–", "Unknown");
  else if (status.balancing === "idle") showTile("balancing", "Idle", "Starts with the first setpoint");
  else if (status.balancing === "balanced") showTile("balancing", "Balanced", "All sites are within the band");
  else showTile("balancing", "Power-limited", `Sites still converging: ${status.unbalanced_site_count}`, "warning");
  if (settlement.due_interval === null) {
    showTile("settlement", "–", "No interval is due yet");
  } else {
    showTile(
      "settlement",
      `${settlement.saved_site_count} of ${settlement.counted_site_count}`,
      `sites have saved interval ${settlement.due_interval} on all links`,
      settlement.saved_site_count < settlement.counted_site_count ? "warning" : "",
    );
  }
}

/** @param {Status} status */
function appendSample({ fleet_time_ms: timeMs, commanded_w, delivered_w, is_fresh: isFresh }) {
  samples = samples.filter((sample) => sample.time_ms < timeMs && timeMs - sample.time_ms <= WINDOW_MS);
  samples.push({ time_ms: timeMs, commanded_w, delivered_w: isFresh ? delivered_w : null });
  drawChart(getElement("#chart"), samples);
}

/** @param {string[]} cells */
function createRow(cells) {
  const row = document.createElement("tr");
  for (const cell of cells) row.insertCell().textContent = cell;
  return row;
}

/**
 * @template T
 * @param {string} path
 * @param {(body: T) => void} handleBody
 */
async function fetchJson(path, handleBody) {
  // A failure needs no handling: a lost connection shows in the state, and reconnecting reloads.
  const response = await fetch(path, { signal: AbortSignal.timeout(SILENCE_TIMEOUT_MS) }).catch(() => null);
  if (response?.ok) handleBody(await response.json());
}

function loadOutages() {
  return fetchJson(`v1/outages?limit=${MAX_ROW_COUNT}`, (/** @type {OutageList} */ list) => {
    const rows = list.outages.map((outage) =>
      createRow([
        String(outage.site_id),
        outage.is_reachable ? "out of service" : "unreachable",
        outage.cause,
        formatTime(outage.since_ms),
        formatQuantity(outage.capacity_wh, "Wh"),
      ]),
    );
    getElement("#outages").replaceChildren(...rows);
    const count = list.outage_count;
    const summary = count > rows.length ? `First ${rows.length} of ${count}` : `${count || "None"}`;
    getElement("#outage-note").textContent = list.is_current ? summary : "Not current";
  });
}

function loadEvents() {
  return fetchJson(`v1/events/history?limit=${MAX_ROW_COUNT}`, (/** @type {LogEvent[]} */ events) => {
    getElement("#events").replaceChildren();
    events.forEach(showEvent);
  });
}

/** @param {LogEvent} event */
function showEvent(event) {
  if (event.kind === "setpoint_changed") return;
  const rows = getElement("#events");
  rows.prepend(createRow([formatTime(event.time_ms), event.message]));
  rows.children[MAX_ROW_COUNT]?.remove();
}

/** A paused gateway keeps its connection open, so only silence reveals it. */
function restartSilenceTimer() {
  clearTimeout(silenceTimer);
  silenceTimer = setTimeout(() => {
    showState("No connection to the gateway", "critical", false);
    connectStream();
  }, SILENCE_TIMEOUT_MS);
}

function connectStream() {
  stream?.close();
  stream = new EventSource("v1/events");
  stream.addEventListener("open", () => {
    fetchJson("v1/power/history", (/** @type {typeof samples} */ history) => (samples = history));
    loadEvents();
  });
  stream.addEventListener("status", (message) => {
    const status = JSON.parse(message.data);
    showStatus(status);
    appendSample(status);
    restartSilenceTimer();
  });
  stream.addEventListener("log", (message) => showEvent(JSON.parse(message.data)));
  restartSilenceTimer();
}

connectStream();
loadOutages();
setInterval(loadOutages, OUTAGE_PERIOD_MS);
