// A Send that its page did not outlive. The mark names no payee or amount, since the browser's next user can read it.

import { element, say } from "./elements.js";

/** @param {boolean} mayHaveArrived */
export const markInterruption = (mayHaveArrived) => void (localStorage.interrupted = JSON.stringify([Date.now(), mayHaveArrived]));

/** @param {boolean} isFollowed The page has kept the attempt, and tells its outcome. */
export function tellInterruption(isFollowed) {
  /** @type {[number, boolean] | null} */
  const mark = JSON.parse(localStorage.interrupted ?? "null");
  delete localStorage.interrupted;
  if (!mark || isFollowed) return;
  const outcome = mark[1] ? "That payment may not have reached the wallet. Look in the history before you send it again." : "That payment was not sent.";
  say("interrupted", `The page was closed or locked just after Send, at ${new Date(mark[0]).toLocaleString()}. ${outcome}`);
}

element("pay").addEventListener("click", () => say("interrupted", ""));
