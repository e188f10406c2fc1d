/** @type {[string, number][]} */
const PREFIXES = [
  ["G", 1e9],
  ["M", 1e6],
  ["k", 1e3],
];

/**
 * Formats a value with a metric prefix and four significant digits.
 * @param {number | null} value
 * @param {string} unit
 */
export function formatQuantity(value, unit) {
  if (value === null) return "–";
  const [prefix, scale] = PREFIXES.find(([, limit]) => Math.abs(value) >= limit) ?? ["", 1];
  return `${Number((value / scale).toPrecision(4))} ${prefix}${unit}`;
}

/**
 * Returns the UTC date and time, as in `2027-01-08 02:51:06`.
 * @param {number} timeMs
 */
export function formatTime(timeMs) {
  return new Date(timeMs).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
}
