// The page's side of key-holder.js. Without a service worker, as in some private windows, a reload needs the passphrase.

const ANSWER_TIMEOUT_MS = 1000;

const registration = navigator.serviceWorker?.register(new URL("key-holder.js", import.meta.url)).catch(() => {});

/**
 * Returns the key that is held after `message`.
 * @param {{ name: "get" } | { name: "set", key: Uint8Array | undefined }} message
 * @returns {Promise<Uint8Array | undefined>}
 */
async function callHolder(message) {
  const [holder, { port1, port2 }] = [(await registration)?.active, new MessageChannel()];
  const answer = new Promise((resolve) => {
    port1.onmessage = ({ data }) => resolve(data);
    setTimeout(resolve, holder ? ANSWER_TIMEOUT_MS : 0);
  });
  holder?.postMessage(message, [port2]);
  return answer.finally(() => port1.close());
}

export function getHeldKey() {
  return callHolder({ name: "get" });
}

/** @param {Uint8Array | undefined} key It is held for 30 s. */
export function setHeldKey(key) {
  return callHolder({ name: "set", key });
}
