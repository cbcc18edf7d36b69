// Unlocking, the balance, and the loop that keeps the page current.

import { toTokens } from "./amounts.js";
import { get, lock } from "./api.js";
import { followCancels, resumeCancels } from "./cancels.js";
import { element, failure, onSubmit, say } from "./elements.js";
import { showHistory } from "./history.js";
import { findLostOrders, getOrders, showOrders } from "./orders.js";
import { showRequest } from "./receive.js";
import { followAttempt, startSending } from "./send.js";

/** @typedef {import("./api.js").Status} Status */

const RETRY_MS = 2000;
const NOT_CURRENT = "Not up to date: the network is not answering, or the wallet is still catching up.";

/** @type {import("./api.js").Balance | null} */
let balance = null;

/**
 * @param {Status} status
 * @param {boolean} isCurrent
 */
function showBalance({ watch_only }, isCurrent) {
  const { spendable = 0n, pending = 0n, frozen = 0n } = balance ?? {};
  element("spendable").textContent = isCurrent ? toTokens(spendable) : "Unknown";
  element("unit").hidden = !isCurrent;
  const notes = [
    balance && !isCurrent && `The last count was ${toTokens(spendable)} tokens, which may be too high or too low.`,
    pending && `${toTokens(pending)} more is ${watch_only ? "on its way in, and not final yet" : "change on its way back, or payments to you that are not final yet"}.`,
    frozen && `${toTokens(frozen)} more is frozen, until the nodes that hold it are back.`,
    balance?.has_stalled_records && "A stalled part of the network may hide payments to you. What was counted can still be sent.",
    watch_only && "This wallet is watch-only: it cannot send.",
  ];
  element("balance-note").textContent = notes.filter(Boolean).join(" ");
}

/** @param {Status} status */
async function refreshBalance(status) {
  balance = await get("balance");
  showBalance(status, balance.complete);
}

async function refreshOrders() {
  const underWay = await getOrders();
  followCancels(underWay);
  showOrders(underWay);
  const counted = underWay.count === 1 ? "A payment is" : `${underWay.count} payments are`;
  say("waiting", underWay.count ? `${counted} already waiting: see the history.` : "", "hint");
  await Promise.all([followAttempt(underWay), findLostOrders(underWay)]);
}

/** @param {Status} unlocked */
async function refreshStatus(unlocked) {
  const status = await get("status");
  if (status.address !== unlocked.address || status.access !== unlocked.access) {
    throw Object.assign(new Error("Another wallet answers."), { code: "unauthorized" });
  }
  say("connection", status.complete ? "" : NOT_CURRENT);
  await showHistory(status);
  if (!element("request").value) await showRequest();
  return status;
}

/** @param {Status} unlocked */
async function follow(unlocked) {
  for (;;) {
    // All parts end before the next round, so that no late answer passes for a current one.
    const parts = unlocked.access === "full" ? [refreshBalance(unlocked), refreshOrders()] : [];
    const status = refreshStatus(unlocked);
    await Promise.allSettled([status, ...parts]);
    try {
      await Promise.all(parts);
      // The balance also changes without an event, as change comes back, so the wait is short.
      await get("events", { after: (await status).last_event, limit: 1, wait: 1 });
    } catch (error) {
      const { code, message } = failure(error);
      if (code === "unauthorized") return lock("The token was replaced, or another wallet is served here now.");
      say("connection", `${message} Trying again…`);
      showBalance(unlocked, false);
      showHistory(null);
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

async function unlock() {
  let status;
  try {
    status = await get("status");
  } catch (error) {
    const { code, message } = failure(error);
    return say("unlock-result", code === "unauthorized" ? "That is not one of this wallet's tokens." : message);
  }
  if (element("unlock").hidden) return;
  element("unlock").reset();
  element("unlock").hidden = true;
  element("lock").hidden = element("wallet").hidden = false;
  element("balance").hidden = status.access !== "full";
  element("send").hidden = status.access !== "full" || status.watch_only;
  if (status.access === "full") resumeCancels(status.address);
  if (!element("send").hidden) startSending(status.address);
  showRequest();
  follow(status);
}

onSubmit("unlock", () => {
  sessionStorage.token = element("token").value.trim();
  unlock();
});
element("lock").addEventListener("click", () => lock());
say("unlock-result", sessionStorage.lockReason ?? "");
delete sessionStorage.lockReason;
if (sessionStorage.token) unlock();
