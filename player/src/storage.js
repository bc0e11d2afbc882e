// The one record that a page with a credential stores. Its secrets must be encrypted before they get here.
//
// One record is written, restored and evicted as a whole, so its parts never differ in age.

const DATABASE_NAME = "blindrelay";
const STORE_NAME = "state";
const RECORD_KEY = "record";

/**
 * Returns the result of `request` once its transaction is on disk. Throws the name of a state otherwise.
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest
 * @returns {Promise<any>}
 */
function runTransaction(createRequest) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(DATABASE_NAME, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
    opening.onerror = reject;
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      const request = createRequest(transaction.objectStore(STORE_NAME));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = reject;
      opening.result.close();
    };
  }).catch(() => Promise.reject("storage-failed"));
}

export function loadRecord() {
  return runTransaction((store) => store.get(RECORD_KEY));
}

/** @param {object} record */
export function saveRecord(record) {
  return runTransaction((store) => store.put(record, RECORD_KEY));
}

export function deleteRecord() {
  return runTransaction((store) => store.delete(RECORD_KEY));
}

/**
 * Returns whether this is the only tab that uses the record, which it then stays. Two would overwrite each other's changes.
 * @returns {Promise<boolean>}
 */
export function lockRecord() {
  return new Promise((resolve) =>
    navigator.locks
      .request(DATABASE_NAME, { signal: AbortSignal.timeout(1000) }, () => {
        resolve(true);
        return new Promise(() => {});
      })
      .catch(() => resolve(false)),
  );
}
