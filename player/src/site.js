// Requests to the site that serves the player.

/** The timeout of a request doubles with each incomplete body, so that a slow connection completes it. */
const MIN_REQUEST_TIMEOUT_MS = 10_000;
const MAX_REQUEST_TIMEOUT_MS = 160_000;
const RETRY_INTERVAL_MS = 2000;
const PROBE_TIMEOUT_MS = 1500;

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
      const response = await fetch(path, { cache: "no-cache", signal: AbortSignal.timeout(timeoutMs) });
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

/** Returns whether the site answers, which shows that the device has a network. */
export function probeSite() {
  return fetch("manifest", { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).then(
    () => true,
    () => false,
  );
}
