// The balance, and the loop that keeps the page current.

import { toTokens } from "./amounts.js";
import { get, host, lock, pause, sentence } from "./api.js";
import { awaitCancels, followCancels, hasCancels, resumeCancels } from "./cancels.js";
import { followContacts, showContacts } from "./contacts.js";
import { element, failure, say } from "./elements.js";
import { showHistory } from "./history.js";
import { findLostOrders, getOrders, showOrders } from "./orders.js";
import { showRequest } from "./receive.js";
import { followAttempt, leaveToWallet, startSending } from "./send.js";
import { followHistory, startFollowingHistory } from "./twins.js";

/** @typedef {import("./api.js").Wallet} Wallet */

export const RETRY_MS = 2000;
const NOT_CURRENT = "the network is not answering, or the wallet is still catching up";

/** @type {import("./api.js").Balance | null} */
let balance = null;
/** Until then, a balance of 0 may only mean that the wallet has yet to look. */
let hasCounted = false;

/**
 * @param {Wallet} status
 * @param {boolean} isCurrent
 */
function showBalance({ watch_only }, isCurrent) {
  const { spendable = 0n, pending = 0n, frozen = 0n, coins_checked_unix_ms: checked } = balance ?? {};
  element("spendable").textContent = isCurrent ? toTokens(spendable) : "Unknown";
  element("unit").hidden = !isCurrent;
  hasCounted ||= isCurrent || spendable > 0n;
  const notes = [
    hasCounted && !isCurrent && `The last count was ${toTokens(spendable)} tokens, which may be too high or too low.`,
    pending && `${toTokens(pending)} more is ${watch_only ? "on its way in, and not final yet" : "change on its way back, or payments to you that are not final yet"}.`,
    frozen && `${toTokens(frozen)} more is frozen, until the nodes that hold it are back.`,
    balance?.has_stalled_records && "A stalled part of the network may hide payments to you.",
    checked && `What other software may have spent with these keys was last checked at ${new Date(checked).toLocaleString()}.`,
    watch_only && "This wallet is watch-only: it cannot send.",
  ];
  element("balance-note").textContent = notes.filter(Boolean).join(" ");
  element("check-coins").hidden = !checked;
}

/** @param {Wallet} status */
async function checkCoins(status) {
  element("check-coins").disabled = true;
  // The check goes on if its answer is too late, and the page's loop reports an outage.
  await get("balance", { check_coins: "true" }).then(() => refreshBalance(status)).catch(() => {});
  element("check-coins").disabled = false;
}

/** @param {Wallet} status */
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
  if (!balance?.complete) await leaveToWallet(underWay);
  await Promise.all([followAttempt(underWay), findLostOrders(underWay)]);
}

/** @param {Wallet} unlocked */
async function refreshStatus(unlocked) {
  await startFollowingHistory();
  const status = await get("status");
  if (status.address !== unlocked.address || status.access !== unlocked.access) {
    throw Object.assign(new Error("Another wallet answers."), { code: "unauthorized" });
  }
  say("connection", status.complete ? "" : sentence(`not up to date: ${status.trouble ?? NOT_CURRENT}`));
  followContacts(status.complete);
  await followHistory(status);
  await showHistory(status);
  if (!element("request").value) await showRequest();
  return status;
}

/** @param {Wallet} unlocked */
async function follow(unlocked) {
  for (;;) {
    // All parts end before the next round, so that no late answer passes for a current one.
    const parts = unlocked.access !== "receive" ? [refreshBalance(unlocked), refreshOrders()] : [];
    const status = refreshStatus(unlocked);
    await Promise.allSettled([status, ...parts]);
    try {
      await Promise.all(parts);
      const { last_event, complete } = await status;
      await get("events", { after: last_event, limit: 1, wait: complete && balance?.complete ? host.quietS : 1 });
    } catch (error) {
      const { code, message } = failure(error);
      if (code === "unauthorized") return lock("The token was replaced, or another wallet is served here now.");
      say("connection", `${message} Trying again…`);
      showBalance(unlocked, false);
      showHistory(null);
      await pause(RETRY_MS);
    }
  }
}

/** @param {Wallet} wallet It has been unlocked. */
export function showWallet(wallet) {
  element("check-coins").onclick = () => checkCoins(wallet);
  say("connection", "");
  element("lock").hidden = element("wallet").hidden = false;
  const mayPay = wallet.access === "full" || wallet.access === "limited";
  element("balance").hidden = wallet.access === "receive";
  element("orders").classList.toggle("read-only", !mayPay);
  element("send").hidden = element("jumps").hidden = !mayPay || wallet.watch_only;
  if (mayPay) resumeCancels(wallet.address);
  if (!element("send").hidden) startSending(wallet.address);
  showRequest();
  showContacts(wallet);
  follow(wallet);
}

/** A page that has locked repeats no cancel, so it first only hides the wallet and drops the stored token. */
async function lockAfterCancels() {
  delete sessionStorage.token;
  element("lock").hidden = element("wallet").hidden = true;
  if (hasCancels()) say("locking", "The wallet has yet to confirm a cancellation. Keep this page open: it goes on trying, and then locks.");
  await awaitCancels();
  lock(element("waiting").textContent || element("untold").textContent ? host.ifLocked : "");
}

element("lock").addEventListener("click", lockAfterCancels);
