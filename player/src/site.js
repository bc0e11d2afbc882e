// Requests to the site that serves the page. Paths start at its root, which has this script.

/** The timeout of a request doubles with each incomplete body, so that a slow connection completes it. */
const MIN_REQUEST_TIMEOUT_MS = 10_000;
const MAX_REQUEST_TIMEOUT_MS = 160_000;
export const RETRY_INTERVAL_MS = 2000;
const PROBE_TIMEOUT_MS = 1500;
/** A smaller error of the device's clock is unlikely to be the reason why a ticket counts as expired. */
const MAX_CLOCK_ERROR_MS = 30 * 60_000;

/**
 * Waits for half to all of `maxDelayMs`, which spreads the requests of an audience.
 * @param {number} maxDelayMs
 */
export function sleepWithJitter(maxDelayMs) {
  return new Promise((resolve) => setTimeout(resolve, (maxDelayMs * (1 + Math.random())) / 2));
}

/**
 * Returns the file at `path`, which is empty if the site denies having it. Repeats the request after any other failure.
 * @param {string} path
 */
export async function fetchFile(path) {
  for (let timeoutMs = MIN_REQUEST_TIMEOUT_MS; ;) {
    let hasResponse = false;
    try {
      const response = await fetch(new URL(path, import.meta.url), {
        cache: "no-cache",
        signal: AbortSignal.timeout(timeoutMs),
      });
      hasResponse = true;
      if (response.status < 500 && response.status !== 408 && response.status !== 429) {
        return response.ok ? await response.arrayBuffer() : new ArrayBuffer(0);
      }
    } catch {
      timeoutMs = Math.min(hasResponse ? 2 * timeoutMs : timeoutMs, MAX_REQUEST_TIMEOUT_MS);
    }
    await sleepWithJitter(RETRY_INTERVAL_MS);
  }
}

export async function fetchManifest() {
  return new TextDecoder().decode(await fetchFile("manifest"));
}

/** Returns the headers of a new response of the site, if it answers. */
function fetchHeaders() {
  return fetch(new URL("manifest", import.meta.url), {
    method: "HEAD",
    cache: "no-store",
    signal: AbortSignal.timeout(PROBE_TIMEOUT_MS),
  }).then(
    (response) => response.headers,
    () => undefined,
  );
}

/** Returns whether the site answers, which shows that the device has a network. */
export async function probeSite() {
  return (await fetchHeaders()) !== undefined;
}

/** Returns whether the device's clock is far ahead of the site's. A cache states the age of the `Date` header. */
export async function isClockAhead() {
  const headers = await fetchHeaders();
  const siteTime = Date.parse(headers?.get("Date") ?? "") + Number(headers?.get("Age")) * 1000;
  return Date.now() > siteTime + MAX_CLOCK_ERROR_MS;
}
