// The page's end of the wallet's Worker.

import { TIMED_OUT, lock, sentence } from "../api.js";

/** @typedef {{ type: "ready" } | { type: "stopped", reason: string } | { type: "answer", call: number } & import("../api.js").Answer} News */

/** @type {Map<number, (answer: import("../api.js").Answer) => void>} */
const waiting = new Map();
/** @type {Worker} */
let worker;
let lastCall = 0;

/** @returns {Promise<void>} */
export function startEngine() {
  worker = new Worker(new URL("worker.js", import.meta.url), { type: "module" });
  // A page that the browser keeps for its Back button must hold neither keys nor files.
  addEventListener("pagehide", () => worker.terminate());
  addEventListener("pageshow", ({ persisted }) => persisted && lock());
  return new Promise((resolve, reject) => {
    let isReady = false;
    const fail = (/** @type {string} */ reason) => (isReady ? lock(`The wallet stopped. ${sentence(reason)}`) : reject(new Error(sentence(reason))));
    worker.onerror = ({ message }) => fail(message ?? "its files did not load");
    worker.onmessage = (/** @type {MessageEvent<News>} */ { data }) => {
      if (data.type === "answer") {
        waiting.get(data.call)?.(data);
        waiting.delete(data.call);
      } else if (data.type === "stopped") {
        fail(data.reason);
      } else {
        isReady = true;
        resolve();
      }
    };
  });
}

/**
 * It takes no time limit, since the Worker answers every call or ends the page. The caller may still stop waiting.
 * @type {import("../api.js").Host["call"]}
 */
export const callEngine = (path, body = "", signal) =>
  new Promise((resolve, reject) => {
    signal.addEventListener("abort", () => signal.reason !== TIMED_OUT && reject(signal.reason));
    waiting.set(++lastCall, resolve);
    worker.postMessage({ call: lastCall, path, body });
  });
