import { formatDuration } from "./format.js";

const REQUEST_TIMEOUT_MS = 3_000;
const RETRY_DELAY_MS = 1_000;
const CHECK_PERIOD_MS = 250;
const MAX_SOURCE_AGE_MS = 4_000;

/** @param {string} selector */
export function getElement(selector) {
  const element = document.querySelector(selector);
  if (element === null) throw new Error(`no element matches ${selector}`);
  return /** @type {HTMLElement} */ (element);
}

/**
 * Keeps a part of the page up to date, and marks it as stale whenever its data is overdue.
 *
 * It polls, because a browser allows six connections to a host and each event stream would keep one.
 * @template T
 * @param {object} resource
 * @param {string} resource.selector The part, which has a `.stale-note`.
 * @param {() => string} resource.getPath
 * @param {() => number} resource.getPeriodMs
 * @param {(body: T) => void} resource.handleBody
 * @param {() => void} [resource.handleStale]
 * @param {() => number} [resource.getSourceTimeMs] When the source of the data was last known to be up to date.
 * @returns {() => Promise<void>} A function that reloads at once.
 */
export function pollResource({ selector, getPath, getPeriodMs, handleBody, handleStale, getSourceTimeMs = Date.now }) {
  // The wall clock counts a suspend of the machine, whereas `performance.now` may not.
  const startedAtMs = Date.now();
  /** @type {number | null} */
  let loadedAtMs = null;
  let loadedPath = getPath();
  let hasFailed = false;
  let timer = 0;
  let requestCount = 0;

  function checkAge() {
    const ageMs = Math.abs(Date.now() - (loadedAtMs ?? startedAtMs));
    const sourceAgeMs = Math.abs(Date.now() - getSourceTimeMs());
    const hasOtherPath = hasFailed && loadedPath !== getPath();
    const isStale = ageMs > getPeriodMs() + REQUEST_TIMEOUT_MS || sourceAgeMs > MAX_SOURCE_AGE_MS || hasOtherPath;
    const age = formatDuration(Math.max(ageMs, sourceAgeMs));
    const note = loadedAtMs === null || hasOtherPath ? "Not loaded" : `Stale: last updated ${age} ago`;
    getElement(selector).classList.toggle("stale", isStale);
    getElement(`${selector} .stale-note`).textContent = isStale ? note : "";
    if (isStale) handleStale?.();
  }

  /** @returns {Promise<void>} */
  async function loadResource() {
    const path = getPath();
    const requestNumber = ++requestCount;
    const requestedAtMs = Date.now();
    // `location.origin` has no credentials, which `fetch` refuses in a URL.
    const url = new URL(path, location.origin + location.pathname);
    const body = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
      .then((response) => (response.ok ? response.json() : null))
      .catch(() => null);
    // The newest request schedules the next one.
    if (requestNumber !== requestCount) return;
    // A browser restores the controls of a page from its session history without a `change` event.
    if (path !== getPath()) return loadResource();
    clearTimeout(timer);
    timer = setTimeout(loadResource, body === null ? RETRY_DELAY_MS : getPeriodMs());
    hasFailed = body === null;
    if (body !== null) {
      handleBody(body);
      loadedPath = path;
      loadedAtMs = requestedAtMs;
    }
    checkAge();
  }

  setInterval(checkAge, CHECK_PERIOD_MS);
  // The timers of a hidden tab are throttled.
  document.addEventListener("visibilitychange", () => {
    checkAge();
    loadResource();
  });
  loadResource();
  return loadResource;
}
