// Lets a page call the methods of its worker, and the worker send events to its page.

/** @typedef {Record<string, (...args: any[]) => unknown>} Methods */

/**
 * Serves `methods` in a worker. A string that one throws reaches the page as it is.
 * @param {Methods} methods
 */
export function exposeMethods(methods) {
  addEventListener("message", async ({ data: { id, name, args } }) => {
    try {
      postMessage({ id, result: await methods[name]?.(...args) });
    } catch (error) {
      postMessage({ id, error: typeof error === "string" ? error : "failed" });
      if (typeof error !== "string") {
        reportError(error);
      }
    }
  });
}

/**
 * Sends `events` from a worker, and moves their `data`.
 * @param {object[]} events
 */
export function postEvents(events) {
  const transfer = events.flatMap((event) => ("data" in event ? [/** @type {Uint8Array} */ (event.data).buffer] : []));
  postMessage({ events }, { transfer });
}

/**
 * @template {Methods} M
 * @template Event
 */
export class WorkerClient {
  /** @type {(events: Event[]) => void} */
  handleEvents = () => {};
  /** Is called if the worker's script is missing or has thrown. */
  handleFailure = () => {};
  /** @type {Map<number, { resolve(result: any): void, reject(error: string): void }>} */
  #calls = new Map();
  #nextId = 0;
  #worker;

  /** @param {URL} url */
  constructor(url) {
    this.#worker = new Worker(url, { type: "module" });
    this.#worker.onerror = () => {
      // No call may go on behind a page that reports a failure.
      this.#worker.terminate();
      this.handleFailure();
    };
    this.#worker.onmessage = ({ data: { id, result, error, events } }) => {
      if (events) {
        return this.handleEvents(events);
      }
      const call = this.#calls.get(id);
      this.#calls.delete(id);
      return error === undefined ? call?.resolve(result) : call?.reject(error);
    };
  }

  /**
   * Calls a method of the worker. Ports and video frames among `args` are moved.
   * @template {keyof M} Name
   * @param {Name} name
   * @param {Parameters<M[Name]>} args
   * @returns {Promise<Awaited<ReturnType<M[Name]>>>}
   */
  callMethod(name, ...args) {
    const id = this.#nextId++;
    const transfer = args.filter((value) => value instanceof MessagePort || value instanceof VideoFrame);
    this.#worker.postMessage({ id, name, args }, transfer);
    return new Promise((resolve, reject) => this.#calls.set(id, { resolve, reject }));
  }
}
