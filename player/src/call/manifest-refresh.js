// Reads the site's manifest again while a worker's client has no usable relay.

import { MANIFEST_REFRESH_INTERVAL_MS, STATES_WITHOUT_RELAY } from "../driver.js";
import { fetchManifest, sleepWithJitter } from "../site.js";

/**
 * @param {() => string} getStateName
 * @param {(manifest: string) => unknown} mergeManifest
 */
export async function followManifest(getStateName, mergeManifest) {
  for (;;) {
    await sleepWithJitter(MANIFEST_REFRESH_INTERVAL_MS);
    if (STATES_WITHOUT_RELAY.includes(getStateName())) {
      mergeManifest(await fetchManifest());
    }
  }
}
