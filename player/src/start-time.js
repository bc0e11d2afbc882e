// The announced start time of a broadcast.

/** An older start time is not shown, because the broadcast has probably only paused. */
const MAX_START_DELAY_MS = 15 * 60_000;

/**
 * Returns whether a waiting player shows `startTime`, a Unix time in milliseconds or NaN.
 * @param {number} startTime
 */
export function isStartTimeShown(startTime) {
  return Date.now() <= startTime + MAX_START_DELAY_MS;
}
