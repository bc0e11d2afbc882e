// Records whether the stored session is current, which it is not after a failed write.
//
// On a full disk IndexedDB cannot even delete a record. A cache entry is a file of its own, whose removal needs no space.

const CACHE_NAME = "blindrelay";
const MARKER_PATH = "session-marker";

/** @type {boolean | undefined} */
let isMarked;
/** @type {Promise<unknown>} */
let lastUpdate = Promise.resolve();

export async function hasSessionMarker() {
  try {
    return (await caches.match(MARKER_PATH, { cacheName: CACHE_NAME })) !== undefined;
  } catch {
    return false;
  }
}

/** @param {boolean} isCurrent A failed update is repeated at the next call. */
export function setSessionMarker(isCurrent) {
  const updateMarker = async () => {
    if (isCurrent !== isMarked) {
      isMarked = undefined;
      const cache = await caches.open(CACHE_NAME);
      await (isCurrent ? cache.put(MARKER_PATH, new Response()) : cache.delete(MARKER_PATH));
      isMarked = isCurrent;
    }
  };
  return (lastUpdate = lastUpdate.then(updateMarker).catch(() => {}));
}
