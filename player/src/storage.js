// The records of a page with a credential. Their secrets must be encrypted before they get here.
//
// A record is written and restored as a whole, so its parts never differ in age. Writes complete in the order of their calls.

const DATABASE_NAME = "blindrelay";
const STORE_NAME = "state";
/** The key of the credential and its invites. */
const RECORD_KEY = "record";

/**
 * It stays open, so that a write starts in the task of the user's action, before a reload can follow.
 * @type {Promise<IDBDatabase> | undefined}
 */
let connection;

/** @returns {Promise<IDBDatabase>} */
function openDatabase() {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(DATABASE_NAME, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
    opening.onerror = reject;
    opening.onsuccess = () => {
      const database = opening.result;
      database.onversionchange = database.onclose = () => {
        database.close();
        connection = undefined;
      };
      resolve(database);
    };
  });
}

/**
 * Returns the result of `request` once its transaction is on disk. Throws the name of a state otherwise.
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest
 * @returns {Promise<any>}
 */
async function runTransaction(createRequest) {
  let transaction;
  try {
    const database = await (connection ??= openDatabase());
    transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
  } catch {
    connection = undefined;
    throw "storage-failed";
  }
  return new Promise((resolve, reject) => {
    const request = createRequest(transaction.objectStore(STORE_NAME));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = reject;
    transaction.commit();
  }).catch(() => Promise.reject("storage-failed"));
}

export function loadRecord(key = RECORD_KEY) {
  return runTransaction((store) => store.get(key));
}

/** @param {object} record */
export function saveRecord(record, key = RECORD_KEY) {
  return runTransaction((store) => store.put(record, key));
}

export function deleteAllRecords() {
  return runTransaction((store) => store.clear());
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
