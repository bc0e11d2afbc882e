// Opens WebSockets without provoking Firefox's backoff.
//
// Firefox delays a WebSocket to a failed URL by about 0.3 s × 1.5^(count − 1), up to 60 s, and others to its host wait behind it.
// So a page would return that late after an outage. An HTTP request has no such delay, and shows when the gateway is back.

/** From this many failures on, a request precedes each attempt. Firefox's delay is then about 1 s. */
const FREE_FAILURE_COUNT = 4;
/** A network may refuse only the request, so an attempt without one follows when the outage has doubled, or after this long. */
const MAX_UNCHECKED_INTERVAL_MS = 120_000;

/**
 * The failed attempts since the last success, by URL.
 * @type {Map<string, { count: number, firstTime: number, lastTime: number }>}
 */
const failures = new Map();

export function isFirefox() {
  return globalThis.navigator?.userAgent.includes("Firefox/") ?? false;
}

/** @param {string} url */
function needsRequest(url) {
  const { count = 0, firstTime = 0, lastTime = 0 } = failures.get(url) ?? {};
  const intervalMs = Math.min(lastTime - firstTime, MAX_UNCHECKED_INTERVAL_MS);
  return isFirefox() && count >= FREE_FAILURE_COUNT && performance.now() < lastTime + intervalMs;
}

/** @param {string} url */
function recordFailure(url) {
  const lastTime = performance.now();
  const { count = 0, firstTime = lastTime } = failures.get(url) ?? {};
  failures.set(url, { count: count + 1, firstTime, lastTime });
}

/**
 * Returns an open WebSocket, or `undefined` after a failure. `signal` ends the attempt, or closes the WebSocket.
 * @param {string} url
 * @param {AbortSignal} signal
 * @returns {Promise<WebSocket | undefined>}
 */
export async function connectWebSocket(url, signal) {
  try {
    if (needsRequest(url)) {
      await fetch(url.replace(/^ws/, "http"), {
        mode: "no-cors",
        cache: "no-store",
        credentials: "omit",
        referrerPolicy: "no-referrer",
        signal,
      });
    }
    signal.throwIfAborted();
    const socket = new WebSocket(url);
    signal.addEventListener("abort", () => socket.close());
    const isOpen = await new Promise((resolve) => {
      socket.addEventListener("open", () => resolve(true));
      socket.addEventListener("close", () => resolve(false));
    });
    if (isOpen) {
      failures.delete(url);
    } else if (!signal.aborted) {
      recordFailure(url);
    }
    return isOpen ? socket : undefined;
  } catch {
    // The request has failed, or the page may not use the URL, such as ws: from https:.
    return undefined;
  }
}
