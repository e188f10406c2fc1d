import { formatQuantity, formatTime } from "./format.js";
import { getElement } from "./poll.js";

/**
 * The fields of the API's status that this page reads.
 * @typedef {object} Status
 * @property {string} gateway
 * @property {boolean} is_fresh
 * @property {number | null} age_s
 * @property {number | null} min_age_s
 * @property {number | null} max_age_s
 * @property {{severity: Severity, message: string}[]} alarms
 * @property {{issued_at_ms: number} | null} stop
 * @property {{expires_in_ms: number} | null} setpoint
 * @property {"remote" | "manual"} control
 * @property {number} commanded_w
 * @property {Record<"schedule_w" | "recovery_w" | "offset_w" | "override_w", number | null>} layers
 * @property {Baseline | null} baseline
 * @property {number | null} stored_wh
 * @property {number} fleet_time_ms
 * @property {number | null} delivered_w
 * @property {number | null} shortfall_w
 * @property {boolean} is_shortfall_persistent
 * @property {boolean} is_settling
 * @property {number} history_lag_s
 * @property {number | null} out_of_service_capacity_wh
 * @property {number | null} uncontrolled_w
 * @property {number | null} circulating_w
 * @property {number | null} circulating_limit_w
 * @property {{state: string, limit: {kind: unknown, power_w: number}}[]} limits
 * @property {{is_command_limited: boolean} | null} zones
 * @property {number | null} available_discharge_w
 * @property {number | null} available_charge_w
 * @property {Record<string, number | null>} sustainable
 * @property {number} site_count
 * @property {number | null} unreachable_site_count
 * @property {number | null} unreachable_capacity_wh
 * @property {number} pending_site_count
 * @property {number} pending_capacity_wh
 * @property {number} gateway_count
 * @property {string[]} reachable_gateways
 * @property {"unknown" | "idle" | "balanced" | "limited_by_power" | "limited_by_cap" | "limited_by_zones"} balancing
 * @property {number | null} unbalanced_site_count
 * @property {number | null} ratio_mean_site_count
 * @property {{is_curve_from_ratio: boolean | null, curve_share: number | null, mean_share: number | null}} ratio_consensus
 * @property {{due_interval: number | null, saved_site_count: number, counted_site_count: number}} settlement
 * @property {{version: string, site_count: number}[]} versions
 */
/** @typedef {{starts_at_ms: number, power_w: number}} Step */
/** @typedef {{state: string, next_step: Step | null, next_recovery: Step | null, target_wh: number | null}} Baseline */
/** @typedef {"" | "good" | "warning" | "critical"} Severity */

const BALANCING_LIMITATIONS = {
  limited_by_power: "Power-limited",
  limited_by_cap: "Cap-limited",
  limited_by_zones: "Zone-limited",
};

const formatPower = (/** @type {number | null} */ powerW) => formatQuantity(powerW, "W");

/**
 * Replaces the text only if it differs, so that a screen reader announces changes only.
 * @param {string} text
 * @param {Severity} severity
 */
function showState(text, severity) {
  const state = getElement("#state");
  if (state.textContent !== text) state.textContent = text;
  state.className = severity;
  document.title = severity === "good" ? "Nexbridge fleet" : `${text} · Nexbridge fleet`;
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

/**
 * Without a status, or without fresh figures in it, no measured figure stays on the page.
 * @param {Status | null} status
 */
export function showStatus(status) {
  if (!status?.is_fresh) {
    for (const tile of document.querySelectorAll(".tiles section")) showTile(tile.id, "–", "Unknown");
  }
  if (status === null) {
    showState("No connection to the gateway", "critical");
    getElement("#source").textContent = "";
    return;
  }
  const messages = status.alarms.map((alarm) => alarm.message);
  showState(messages.join(" · ") || "Holds the command", status.alarms[0]?.severity ?? "good");
  getElement("#source").textContent = [
    `Gateway ${status.gateway}`,
    ...(status.is_fresh ? [`${status.reachable_gateways.length} of ${status.gateway_count} gateways reachable`] : []),
    formatAge(status),
  ].join(" · ");
  showCommand(status);
  if (status.is_fresh) showBaseline(status);
  if (status.is_fresh) {
    showPower(status);
    showSites(status);
  }
}

/** @param {Status} status */
function formatAge({ age_s: ageS, min_age_s: minAgeS, max_age_s: maxAgeS }) {
  if (ageS === null) return "no round has finished";
  const bounds = minAgeS === null || maxAgeS === null ? "" : ` (${minAgeS.toFixed(1)} to ${maxAgeS.toFixed(1)} s)`;
  return `figures ${ageS.toFixed(1)} s old${bounds}`;
}

/** @param {Status} status */
function showCommand({ stop, setpoint, control, layers, commanded_w: commandedW }) {
  const suffix = control === "manual" ? ", manual control" : "";
  if (stop !== null) showTile("commanded", "Stopped", `Since ${formatTime(stop.issued_at_ms)} UTC`, "critical");
  else if (setpoint !== null) {
    const offset = layers.offset_w === null ? "" : `\nBaseline and an offset of ${formatPower(layers.offset_w)}`;
    const validity = `Valid for ${Math.ceil(setpoint.expires_in_ms / 1000)} s`;
    showTile("commanded", formatPower(commandedW), validity + suffix + offset);
  } else if (layers.schedule_w !== null) showTile("commanded", formatPower(commandedW), `The baseline${suffix}`);
  else showTile("commanded", "None", `No unexpired setpoint${suffix}`);
}

/** @type {Record<string, [string, string, Severity]>} */
const BASELINE_STATES = {
  starting: ["Starting", "", ""],
  suspended: ["Suspended", "By a stop, until it is resumed", "critical"],
  waiting_for_time: ["Waiting", "For the fleet time", "critical"],
  lost: ["Lost", "Import the schedule again", "critical"],
  ended: ["None", "No schedule or charge target", ""],
};

/** @param {Status} status */
function showBaseline({ baseline, layers, stored_wh: storedWh }) {
  const targetWh = baseline?.target_wh ?? null;
  const target = targetWh === null ? "No charge target" : `Target of ${formatQuantity(targetWh, "Wh")}`;
  showTile("stored", formatQuantity(storedWh, "Wh"), target);
  if (baseline?.state !== "running") return showTile("baseline", ...BASELINE_STATES[baseline?.state ?? "ended"]);
  const formatNext = (/** @type {Step | null} */ step) =>
    step === null ? "" : `, ${formatPower(step.power_w)} from ${formatTime(step.starts_at_ms).slice(11)}`;
  const lines = [
    `Schedule ${formatPower(layers.schedule_w)}${formatNext(baseline.next_step)}`,
    ...(targetWh === null ? [] : [`Recovery ${formatPower(layers.recovery_w)}${formatNext(baseline.next_recovery)}`]),
    ...(layers.override_w === null ? [] : ["Overridden by a setpoint"]),
  ];
  showTile("baseline", formatPower((layers.schedule_w ?? 0) + (layers.recovery_w ?? 0)), lines.join("\n"));
}

/** @param {Status} status */
function formatCap({ circulating_limit_w: capW, limits }) {
  if (capW === null) return "";
  const caps = limits.filter(({ limit }) => limit.kind === "circulating");
  const isDelivered = caps.some(({ state, limit }) => limit.power_w === capW && state === "delivered");
  return `\nCap of ${formatPower(capW)}${isDelivered ? "" : ", not yet binding everywhere"}`;
}

/** @param {Status} status */
function showPower(status) {
  const circulation = `${formatPower(status.circulating_w)} circulates between sites`;
  showTile("delivered", formatPower(status.delivered_w), circulation + formatCap(status));
  const shortfall = formatPower(status.shortfall_w);
  const cause = status.zones?.is_command_limited ? "\nThe zones' limits hold back the command" : "";
  if (status.is_shortfall_persistent)
    showTile("shortfall", shortfall, `Beyond tolerance for over 10 s${cause}`, "critical");
  else if (status.is_settling) showTile("shortfall", "–", "Measured during a step of the setpoint");
  else showTile("shortfall", shortfall, `At the time of the measurement${cause}`);
  for (const direction of /** @type {const} */ (["discharge", "charge"])) {
    const periods = [15, 60].map(
      (minutes) => `${formatPower(status.sustainable[`${direction}_${minutes}_min_w`])} for ${minutes} min`,
    );
    showTile(direction, formatPower(status[`available_${direction}_w`]), periods.join("\n"));
  }
}

/** @param {Status} status */
function showConsensus({ ratio_mean_site_count: siteCount, ratio_consensus: consensus }) {
  if (consensus.mean_share === null) return showTile("consensus", "–", "Unknown");
  const uses = [...(siteCount ? ["Mean"] : []), ...(consensus.is_curve_from_ratio ? ["Curves"] : [])];
  const [mean, curves] = [consensus.mean_share, consensus.curve_share].map((share) => (share ?? 0).toFixed(2));
  const shares = `Share of 10 min: mean ${mean}, curves ${curves}`;
  showTile("consensus", uses.join(", ") || "Not in use", `Mean at ${siteCount} sites\n${shares}`);
}

/** @param {Status} status */
function showSites(status) {
  showConsensus(status);
  const lostCount = (status.unreachable_site_count ?? 0) - status.pending_site_count;
  const lostCapacity = formatQuantity((status.unreachable_capacity_wh ?? 0) - status.pending_capacity_wh, "Wh");
  showTile(
    "unreachable",
    `${lostCount} of ${status.site_count - status.pending_site_count}`,
    `${lostCapacity} of capacity${status.pending_site_count ? `\nPending sites: ${status.pending_site_count}` : ""}`,
    lostCount ? "warning" : "",
  );
  showTile(
    "out-of-service",
    formatQuantity(status.out_of_service_capacity_wh, "Wh"),
    `Uncontrolled power: ${status.uncontrolled_w === null ? "unknown" : formatPower(status.uncontrolled_w)}`,
    status.out_of_service_capacity_wh ? "warning" : "",
  );
  if (status.balancing === "unknown") showTile("balancing", "–", "Unknown");
  else if (status.balancing === "idle") showTile("balancing", "Idle", "Starts with the next setpoint");
  else if (status.balancing === "balanced") showTile("balancing", "Balanced", "All sites are within the band");
  else {
    const detail = `Sites still converging: ${status.unbalanced_site_count}`;
    showTile("balancing", BALANCING_LIMITATIONS[status.balancing], detail, "warning");
  }
  const { due_interval: interval, saved_site_count: savedCount } = status.settlement;
  if (interval === null) {
    showTile("settlement", "–", "No interval is due yet");
  } else {
    // Every member owes its share, so an unreachable site counts as one that has not saved.
    const severity = savedCount < status.site_count ? "warning" : "";
    showTile("settlement", `${savedCount} of ${status.site_count}`, `sites have saved interval ${interval}`, severity);
  }
  const counts = status.versions.map((count) => `${count.version}: ${count.site_count} of the sites`);
  showTile("versions", status.versions.length > 1 ? "Mixed" : (status.versions[0]?.version ?? "–"), counts.join("\n"));
}
