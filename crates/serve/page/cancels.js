// Cancels, which the tab keeps and repeats until the wallet has them. A reload does not lose one.

import { toTokens } from "./amounts.js";
import { cancelPayment, ends, host, pause } from "./api.js";
import { failure, say } from "./elements.js";
import { markLateCancel } from "./history.js";

/** @typedef {import("./api.js").Follower & { units: string }} Cancel */

// Well within the time for which a server that starts holds its orders back.
const RETRY_MS = 300;
// A request that has had no answer for so long gets a repeat beside it, since TCP's own repeats soon grow rare.
const SILENCE_MS = 1000;
// In an outage each request stays open. A browser has 6 connections to a server, and the lists and Send need theirs.
const MOST_OPEN = 4;
// All tabs share those connections, so none holds one for long. A question waits 10 s for its turn and its answer.
const OPEN_MS = MOST_OPEN * SILENCE_MS;
const KEEP_OPEN = "Keep this page open: it goes on trying.";
/**
 * With these the wallet has stored the cancel, or will never take it from this page.
 * @type {Set<string | undefined>}
 */
const LAST_WORDS = new Set(["outcome_unknown", "conflict", "forbidden", "unauthorized", "invalid"]);

/** @type {Map<string, Cancel>} */
const kept = new Map();
/** @type {Map<AbortController, { asked: Cancel, sinceMs: number }>} */
const open = new Map();
/** @type {((id: string, isPaid: boolean) => void)[]} */
const listeners = [];
let storageKey = "";
/**
 * What is said of each cancel that has no outcome yet. The payment's own row tells that, where it cannot pass for another's.
 * @type {Map<string, string>}
 */
const warnings = new Map();

/**
 * The ids that the person has tried to cancel, and has not sent again since.
 * @type {Set<string>}
 */
const tried = new Set();

/** @param {string} id */
export const wasCancelled = (id) => tried.has(id);

/** @param {string} id */
export const forgetCancel = (id) => void tried.delete(id);

/** @param {string} id */
export const isCancelling = (id) => kept.has(id);

export const hasCancels = () => kept.size > 0;

/** @param {(id: string, isPaid: boolean) => void} listener */
export const onCancelOutcome = (listener) => listeners.push(listener);

const save = () => host.memory.setItem(storageKey, JSON.stringify([...kept.values()]));

/** @param {Cancel} asked */
function drop(asked) {
  if (kept.get(asked.id) === asked) kept.delete(asked.id);
  save();
}

/** @param {Cancel} asked */
const nameOf = ({ units }) => `the payment of ${toTokens(BigInt(units))} tokens`;

/** @type {(id: string, text: string) => void} */
function warn(id, text) {
  if (text) warnings.set(id, text);
  else warnings.delete(id);
  say("order-result", [...warnings.values()].join(" "));
}

/** @param {Cancel} asked */
const sayUnconfirmed = (asked) => warn(asked.id, `The cancellation is not confirmed, so ${nameOf(asked)} may still be sent.`);

/** @param {AbortController} request */
function end(request) {
  open.delete(request);
  request.abort();
}

/**
 * Ends a request whose cancel the wallet is known to have, or else the oldest, if that has had its time.
 * @param {Cancel} next
 */
function makeRoom(next) {
  const all = [...open];
  const timeMs = all.some(([, { asked }]) => asked === next) ? OPEN_MS : RETRY_MS;
  const spent = all.find(([, { asked }]) => kept.get(asked.id) !== asked) ?? all.find(([, { sinceMs }]) => performance.now() - sinceMs >= timeMs);
  if (spent) end(spent[0]);
}

/** @param {Cancel} asked */
async function ask(asked) {
  const [{ id }, request] = [asked, new AbortController()];
  open.set(request, { asked, sinceMs: performance.now() });
  setTimeout(() => end(request), OPEN_MS);
  const answer = await cancelPayment(id, request).catch(failure);
  if (!open.delete(request)) return;
  // A conflict is about a payout of that name. The payment, which is what the page means, is stopped.
  const outcome = answer instanceof Error && answer.code === "conflict" ? { paid: false } : answer;
  if (!(outcome instanceof Error)) {
    for (const [repeat, its] of open) if (its.asked === asked) end(repeat);
    drop(asked);
    warn(id, "");
    if (outcome.paid) markLateCancel(id);
    listeners.forEach((listener) => listener(id, outcome.paid));
  } else if (kept.get(id) === asked && outcome.code !== "outcome_unknown") {
    warn(id, `The cancellation has not reached the wallet, so ${nameOf(asked)} may still be sent. ${KEEP_OPEN}`);
  } else if (warnings.has(id)) {
    sayUnconfirmed(asked);
  }
}

/** @param {Cancel} asked */
async function deliver(asked) {
  kept.set(asked.id, asked);
  tried.add(asked.id);
  save();
  const [begun, doubt] = [`Cancelling ${nameOf(asked)}…`, `The wallet has not answered, so ${nameOf(asked)} may still be sent. ${KEEP_OPEN}`];
  warn(asked.id, begun);
  setTimeout(() => warnings.get(asked.id) === begun && warn(asked.id, doubt), OPEN_MS);
  while (kept.get(asked.id) === asked) {
    if (open.size >= MOST_OPEN) makeRoom(asked);
    if (open.size < MOST_OPEN) await Promise.race([ask(asked), pause(SILENCE_MS)]);
    await pause(RETRY_MS);
  }
}

/**
 * @param {import("./api.js").Follower} request
 * @param {bigint} units
 */
export function cancel({ id, after_refusal }, units) {
  if (!kept.has(id)) deliver({ id, after_refusal, units: String(units) });
}

/**
 * Stops repeating what the wallet's lists show it to have. A later repeat could stop a request that is sent anew.
 * @param {import("./api.js").Answers["payments"]} lists
 */
export function followCancels({ orders, count, refused }) {
  for (const asked of kept.values()) {
    const order = orders.find(({ id }) => id === asked.id);
    if (order ? order.waiting !== "refusal" : !refused.some((it) => ends(it, asked))) continue;
    drop(asked);
    sayUnconfirmed(asked);
  }
  for (const id of warnings.keys()) {
    if (kept.has(id) || count > orders.length || orders.some((it) => it.id === id)) continue;
    warn(id, "");
    // If it has ended unpaid, the history has no row to mark.
    if (!refused.some((it) => it.id === id)) markLateCancel(id);
  }
}

/**
 * Waits out one request after another, until the wallet has the cancel. In an outage only a late answer says so.
 * @param {Cancel} asked
 */
async function insist(asked) {
  while (kept.get(asked.id) === asked) {
    const answer = await cancelPayment(asked.id, new AbortController()).catch(failure);
    if (!(answer instanceof Error) || LAST_WORDS.has(answer.code)) return;
    await pause(RETRY_MS);
  }
}

/** Ends once the wallet has them all. That it answers other requests proves nothing. */
export async function awaitCancels() {
  for (const asked of [...kept.values()]) {
    let isAnswered = false;
    insist(asked).then(() => (isAnswered = true));
    while (kept.get(asked.id) === asked && !isAnswered) await pause(RETRY_MS);
  }
}

/** @param {string} address The wallet that is unlocked. Cancels for any other wait for that one. */
export function resumeCancels(address) {
  storageKey = `cancels/${address}`;
  /** @type {Cancel[]} */
  const stored = JSON.parse(host.memory.getItem(storageKey) ?? "[]");
  // Each delivery saves the list, which must be whole by then.
  for (const asked of stored) kept.set(asked.id, asked);
  stored.forEach(deliver);
}
