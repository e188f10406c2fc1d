import { formatDuration, formatQuantity } from "./format.js";

/** @typedef {{limit_w: number | null, manifest_limit_w: number | null}} ZoneLimit */
/**
 * @typedef {object} Zone
 * @property {string} zone
 * @property {string | null} parent
 * @property {number} site_count
 * @property {number} excluded_site_count
 * @property {boolean} is_reported
 * @property {number | null} power_w
 * @property {number | null} age_s
 * @property {ZoneLimit} export
 * @property {ZoneLimit} import
 */
/** @typedef {{zone_count: number, zones: Zone[]}} ZoneList */

/** @param {ZoneLimit} limit */
function formatLimit({ limit_w: limitW, manifest_limit_w: manifestLimitW }) {
  return formatQuantity(limitW, "W") + (limitW === manifestLimitW ? "" : " (lowered)");
}

/**
 * Returns the cells of the zone's row.
 * @param {Zone} zone
 */
export function formatZone(zone) {
  const excluded = zone.excluded_site_count ? `, ${zone.excluded_site_count} excluded` : "";
  return [
    zone.zone,
    zone.parent ?? "",
    `${zone.site_count}${excluded}`,
    zone.is_reported ? formatQuantity(zone.power_w, "W") : "private",
    zone.age_s === null ? "" : formatDuration(1000 * zone.age_s),
    formatLimit(zone.export),
    formatLimit(zone.import),
  ];
}
