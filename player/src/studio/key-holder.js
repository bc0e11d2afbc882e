// A service worker that keeps the unlocked credential in its memory while a broadcast runs, so that a reload needs no
// passphrase. It stores nothing, and handles no request.

/** The page repeats the key every second. A browser ends an idle service worker after about this time anyway. */
const RETENTION_MS = 30_000;

/** @type {Uint8Array | undefined} */
let key;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

/** @param {Uint8Array} [newKey] */
function replaceKey(newKey) {
  key?.fill(0);
  key = newKey;
  clearTimeout(timer);
  timer = newKey && setTimeout(replaceKey, RETENTION_MS);
}

addEventListener("message", ({ data, ports }) => {
  if (data.name === "set") {
    replaceKey(data.key);
  }
  ports[0]?.postMessage(key);
});
