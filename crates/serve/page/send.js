// The send form. Only a click sends: after a reload or a lost answer, the page asks what happened.
//
// An order belongs to the wallet from the moment that it arrives. The tab remembers its attempt only to
// tell its outcome, and to repeat it under the same id while nobody knows whether it arrived.

import { toTokens, toUnits } from "./amounts.js";
import { ends, findPayment, get, host, mintId, pause, pay, sentence } from "./api.js";
import { cancel, forgetCancel, isCancelling, onCancelOutcome, wasCancelled } from "./cancels.js";
import { confirmChosen } from "./contacts.js";
import { element, failure, onSubmit, say } from "./elements.js";
import { markInterruption, tellInterruption } from "./interrupted.js";
import { followOrder, isUntold } from "./orders.js";
import { offerAnswer, withdrawAnswer } from "./question.js";
import { onTap } from "./taps.js";
import { answerFor, dismissTwin, findTwins, followWaiting, noteTold, pastOfForm, recallPast, setPast } from "./twins.js";

/**
 * @typedef {{ wallet: string, id: string, to: string, amount: string, memo: string, isRequest: boolean, after_refusal?: string } & Past} Attempt
 * @typedef {import("./twins.js").Past} Past
 */

const FIELDS = /** @type {const} */ (["to", "amount", "memo"]);
const ANSWERS = [element("waiting"), element("send-result")];
/**
 * After any other failure a payment may yet go through, so it may only be repeated as it was.
 * @type {Set<string | undefined>}
 */
const REFUSALS = new Set(["invalid", "forbidden", "conflict", "insufficient_funds", "burnt", "expired", "cancelled", "stalled"]);
const UNKNOWN = "This payment may or may not have gone through. Trying again cannot pay twice.";
const BEHIND = "The wallet is not up to date, and might miss the same payment from elsewhere, so nothing was sent now.";
const CANCELLED = "This payment was cancelled or refused. Nothing was paid. If you still want it paid, send it again.";
const OVER_LIMIT = "That is more than this token may still pay today. Nothing was paid.";
const PAID_BEFORE = "This request, or one just like it, was paid before. Nothing more was sent.";
const PAID_OTHERWISE = "This request was paid before, or an equal payment was made to its address. Nothing more was sent.";
const WAITING = "The wallet has this payment, and sends it as soon as it can.";
const UNLESS_RESTARTED = "If its server restarts first, it may not be sent. The history then says so.";
const UNTOLD = "This payment is paid, but its recipient has not been told yet.";
const STOPPING = "This payment is being cancelled or refused. Until the network confirms that, it may still go through.";
const CANCELLING = "This payment is to be cancelled. Until the wallet confirms that, it may still go through. Keep this page open.";
/** Most payments are answered by then. */
const PROMPT_MS = 3000;

let wallet = "";
/** @type {Attempt | null} */
let attempt = null;
/** The form, as it stands, has been sent in vain. Whoever saw that may have paid in another way. */
let hasFailed = false;
/** The wallet lists the attempt as under way, so the form is free for another. */
let isHandedOver = false;
let isBusy = false;
/** The last request to pay. */
let posted = { request: new AbortController(), sinceMs: 0 };
/**
 * The fields that belong to a request in `to`.
 * @type {("amount" | "memo")[]}
 */
let filledFields = [];
/** The last refusal that the wallet has answered. A request keeps its id, so paying it later must name that. */
let lastRefused = { id: "", refusal: "" };
/**
 * The payments for whose sake the one in the form was held back.
 * @type {string[]}
 */
let twinIds = [];
let isGivenUpForTwin = false;
/** The request in the form, if it has been said to be paid already. */
let paidId = "";
/** Why the attempt did not get through, if that is known. */
let obstacle = "";
/** The page was left during a click's work. If the browser brings it back, that work sends nothing. */
let wasLeft = false;
/**
 * The payment that the form calls paid, while it does.
 * @type {{ paid: Attempt, units: bigint } | null}
 */
let lastPaid = null;

function showControls() {
  const isOpen = Boolean(attempt) && !isHandedOver;
  element("payment").disabled = isOpen || isBusy;
  const isGivenUp = isOpen && isCancelling(attempt?.id ?? "");
  element("pay").disabled = element("give-up").disabled = isBusy || isGivenUp;
  element("pay").textContent = isBusy ? "Please wait…" : isOpen ? "Try again" : "Send";
  element("give-up").hidden = !isOpen || isBusy;
}

/** @param {Attempt | null} next */
function remember(next) {
  [attempt, isHandedOver] = [next, false];
  if (next) host.memory.setItem("attempt", JSON.stringify(next));
  else host.memory.removeItem("attempt");
}

function clearForm() {
  element("send").reset();
  [filledFields, hasFailed] = [[], false];
  setPast(null);
}

function stopAsking() {
  [twinIds, paidId, obstacle, lastPaid] = [[], "", "", null];
  withdrawAnswer();
}

/** @param {Attempt} open */
function reopen(open) {
  [isHandedOver, hasFailed] = [false, true];
  setPast(open);
  for (const field of FIELDS) element(field).value = open[field];
  filledFields = open.to.includes("?") ? ["amount", "memo"] : [];
  say("send-result", isCancelling(open.id) ? CANCELLING : UNKNOWN);
}

/**
 * @param {string} text
 * @param {"error" | "hint" | "done"} style
 */
function conclude(text, style) {
  if (style !== "error" && !isHandedOver) clearForm();
  remember(null);
  stopAsking();
  say("send-result", text, style);
}

/**
 * The attempt's id has paid. All payments of a request share one, so that may have been another's doing.
 * @param {Attempt} paid
 * @param {bigint} units
 */
function concludePaid(paid, units) {
  noteTold(paid.id);
  const [tokens, late] = [`${toTokens(units)} tokens`, wasCancelled(paid.id) ? "Too late to cancel. " : ""];
  if (paid.isRequest) conclude(`${late}This request has been paid once, with ${tokens}. The history shows whether by this payment or an earlier one.`, "hint");
  else conclude(`${late}Sent ${tokens}.`, late ? "hint" : "done");
  lastPaid = { paid, units };
}

/**
 * Holds the payment back, unless its twin has ended unpaid.
 * @param {import("./api.js").Answers["payments"]} lists
 */
function askAboutTwin({ orders, refused }) {
  const isWaiting = orders.some(({ id }) => twinIds.includes(id));
  if (!isWaiting && twinIds.every((id) => refused.some((it) => it.id === id))) {
    stopAsking();
    return say("send-result", "The payment that was waiting was not sent, nor was this one.", "hint");
  }
  const ended = "The same payment was made meanwhile or was waiting, so this one was not sent. The history shows what became of that one.";
  say("send-result", isWaiting ? "The same payment is already waiting, so this one was not sent." : ended);
  offerAnswer();
}

/** @param {() => Promise<unknown>} work */
async function whileBusy(work) {
  [isBusy, wasLeft] = [true, false];
  withdrawAnswer();
  // A shorter answer would pull the next button under the finger.
  for (const answer of ANSWERS) answer.style.minHeight = `${answer.offsetHeight}px`;
  showControls();
  try {
    await work();
  } catch (error) {
    say("send-result", failure(error).message);
  }
  isBusy = false;
  showControls();
}

/** @param {Event} event */
async function fillFromRequest(event) {
  for (const field of filledFields.splice(0)) element(field).value = "";
  const text = element("to").value;
  const isPasted = event instanceof InputEvent && event.inputType === "insertFromPaste";
  const request = text.includes("?") || isPasted ? await get("request", { text }).catch(failure) : null;
  if (!request || text !== element("to").value || element("payment").disabled) return;
  // What is being typed is not whole yet, so only Send says what is wrong with that.
  if (request instanceof Error) return isPasted && request.code === "invalid" && say("send-result", request.message);
  const values = { amount: request.amount ? toTokens(request.amount) : "", memo: request.memo };
  filledFields = /** @type {const} */ (["amount", "memo"]).filter((field) => values[field]);
  for (const field of filledFields) element(field).value = values[field];
}

/** What was said of one payment must not stand under the next. The history goes on with it. */
function forgetLastPayment() {
  if (isHandedOver) remember(null);
  hasFailed = false;
  pastOfForm();
  stopAsking();
  say("send-result", "");
  for (const answer of ANSWERS) answer.style.minHeight = "";
}

/** @type {(request: import("./api.js").PaymentRequest, amount: bigint, memo: string) => Parameters<typeof findTwins>[0]} */
const termsOf = (request, amount, memo) => ({ to: request.address, amount, memo: memo || request.memo });

/**
 * Asks about the form's twins, or about those that a wallet which is behind may not know. False if there is nothing to ask.
 * @param {Awaited<ReturnType<typeof findTwins>>} found
 * @param {boolean} isAnswer The person has just answered a question.
 */
function holdBack({ ids, isComplete, lists }, isAnswer) {
  twinIds = ids;
  if (ids.length) askAboutTwin(lists);
  else if (isComplete || isAnswer || !hasFailed) return false;
  else {
    say("send-result", (obstacle = BEHIND));
    offerAnswer("Send it anyway");
  }
  return true;
}

/**
 * Null if it is held back, or if its request is paid or waiting.
 * @param {boolean} isAnswer
 */
async function newAttempt(isAnswer) {
  const [to, amount, shownMemo] = FIELDS.map((field) => element(field).value);
  const unsent = (/** @type {unknown} */ error) => {
    hasFailed = true;
    throw new Error(`${failure(error).message} Nothing was paid.`);
  };
  await confirmChosen(to).catch(unsent);
  const [request, minted] = await Promise.all([get("request", { text: to }), mintId()]).catch(unsent);
  // Not before, since a request that is cut short has filled in no amount.
  const units = toUnits(amount);
  // A field drops line breaks, and the recipient needs a request's memo as it is.
  const memo = shownMemo === request.memo.replace(/[\r\n]/g, "") ? request.memo : shownMemo;
  const isRequest = Boolean(request.payment_id) && !(isAnswer && paidId === request.payment_id);
  const id = (isRequest && request.payment_id) || minted.id;
  const isPaid = isRequest && (paidId === id || Boolean(await findPayment(id).catch(() => null)));
  const found = await findTwins(termsOf(request, units, memo)).catch(unsent);
  const { orders, refused } = found.lists;
  const earlier = orders.find((it) => it.id === id);
  if (earlier?.waiting === "refusal" || isCancelling(id)) {
    conclude("This request was still being cancelled or refused, so it was not sent again. Send it once that has ended.", "error");
    return null;
  }
  if (earlier) {
    conclude("This request was waiting already, so nothing more was sent. It is paid only once.", "hint");
    return null;
  }
  const paidIds = found.ids.filter((it) => found.sentIds.includes(it));
  if (isPaid || (isRequest && paidIds.length)) {
    [paidId, twinIds] = [id, paidIds];
    say("send-result", isPaid ? PAID_BEFORE : PAID_OTHERWISE, "hint");
    offerAnswer();
    return null;
  }
  // One id pays once, so it is no twin of itself.
  if (holdBack({ ...found, ids: found.ids.filter((it) => it !== id) }, isAnswer)) return null;
  const after_refusal = [...refused, lastRefused].find((it) => it.id === id)?.refusal ?? undefined;
  return { wallet, to, amount, memo, id, isRequest, after_refusal };
}

/**
 * Null if it is held back. One that the wallet has needs no question.
 * @param {Attempt} open
 * @param {boolean} isAnswer
 */
async function repeatedAttempt(open, isAnswer) {
  try {
    const found = await findTwins(termsOf(await get("request", { text: open.to }), toUnits(open.amount), open.memo));
    const isTaken = found.lists.orders.some(({ id }) => id === open.id) || found.sentIds.includes(open.id);
    return !isTaken && holdBack({ ...found, ids: found.ids.filter((it) => it !== open.id) }, isAnswer) ? null : open;
  } catch (error) {
    throw new Error(`${failure(error).message} ${UNKNOWN}`);
  }
}

/** @param {boolean} isAnswer It holds for the payments that the question was about, and for no later one. */
async function send(isAnswer) {
  if (isHandedOver) remember(null);
  if (isAnswer) answerFor(paidId ? [...twinIds, paidId] : twinIds);
  const isFirst = !attempt;
  const checked = await (attempt ? repeatedAttempt(attempt, isAnswer) : newAttempt(isAnswer));
  if (!checked || wasLeft) return;
  if (isFirst) forgetCancel(checked.id);
  const current = { ...checked, ...pastOfForm() };
  // Until it is known to be paid or waiting.
  hasFailed = true;
  stopAsking();
  remember(current);
  say("send-result", "Sending…", "hint");
  posted = { request: new AbortController(), sinceMs: performance.now() };
  try {
    const { amount, repeated } = await pay(current, toUnits(current.amount), posted.request);
    // A browser resends by itself if a connection breaks, so even a first click may be answered as a repeat.
    concludePaid({ ...current, isRequest: repeated && current.isRequest }, amount);
  } catch (error) {
    const { code, message, refusal, twins } = failure(error);
    if (refusal) lastRefused = { id: current.id, refusal };
    if (twins) {
      // An earlier request of the attempt may still be on its way, unless the id has been refused.
      if (isFirst || refusal) remember(null);
      twinIds = twins;
      askAboutTwin(await get("payments", { limit: 1000 }));
    } else if (code === "conflict" && current.isRequest) {
      conclude(PAID_OTHERWISE, "error");
      paidId = current.id;
      offerAnswer();
    } else if (code === "cancelled") conclude(CANCELLED, "error");
    else if (REFUSALS.has(code)) conclude(message, "error");
    else if (code === "unavailable") say("send-result", `${(obstacle = message)} ${UNKNOWN}`);
    else if (code !== "over_limit") say("send-result", UNKNOWN);
    // A limit turns away one request, and says nothing of an earlier one.
    else if (isFirst) conclude(OVER_LIMIT, "error");
    else say("send-result", `${message} ${UNKNOWN}`);
  }
}

function giveUp() {
  const open = /** @type {Attempt} */ (attempt);
  isGivenUpForTwin = twinIds.length > 0;
  stopAsking();
  cancel(open, toUnits(open.amount));
  say("send-result", CANCELLING);
  showControls();
}

/** @type {(id: string, isPaid: boolean) => void} */
function concludeCancel(id, isPaid) {
  if (!isPaid) dismissTwin(id);
  if (isPaid && lastPaid?.paid.id === id && !isBusy) concludePaid(lastPaid.paid, lastPaid.units);
  if (attempt?.id !== id || isHandedOver || isBusy) return;
  if (isPaid) concludePaid(attempt, toUnits(attempt.amount));
  else conclude(`Cancelled. ${isGivenUpForTwin ? "The history shows what became of the other payment." : "Nothing was paid."}`, "hint");
  showControls();
}

/** @param {string} text */
function handOver(text) {
  if (!isHandedOver) clearForm();
  isHandedOver = true;
  stopAsking();
  say("send-result", text, "hint");
}

/**
 * Stops waiting for the answer to an order that the wallet lists. In an outage none comes, and other tabs need the connection.
 * @param {import("./api.js").Answers["payments"]} lists
 */
export async function leaveToWallet({ orders }) {
  if (!isBusy || performance.now() - posted.sinceMs < PROMPT_MS || !orders.some(({ id }) => id === attempt?.id)) return;
  posted.request.abort();
  // The click's work ends first.
  await pause(0);
}

/**
 * Finds out what has become of the attempt.
 * @param {import("./api.js").Answers["payments"]} lists
 */
export async function followAttempt(lists) {
  const [asked, { orders, count, refused }] = [attempt, lists];
  followWaiting(lists);
  if (twinIds.length && !paidId && !isBusy) askAboutTwin(lists);
  if (!asked || isBusy) return;
  const ended = refused.find((order) => ends(order, asked));
  const waiting = orders.find((order) => order.id === asked.id);
  if (isCancelling(asked.id)) {
    say("send-result", CANCELLING);
  } else if (isUntold(asked.id)) {
    handOver(`${UNTOLD} ${host.ifClosed}`);
  } else if (ended) {
    conclude(`Not sent: ${asked.amount} tokens. ${sentence(ended.reason)}`, "error");
  } else if (waiting) {
    followOrder({ ...waiting, after_refusal: asked.after_refusal });
    // One that is being saved may be in the log already, and a restart then finishes it.
    const ifRestarted = host.isRemote && waiting.waiting !== "saving" ? UNLESS_RESTARTED : "";
    handOver(waiting.waiting === "refusal" ? STOPPING : `${WAITING} ${ifRestarted} ${host.ifClosed}`);
  } else {
    const found = await findPayment(asked.id).catch(failure);
    if (isBusy || attempt !== asked || isCancelling(asked.id)) return;
    if (!(found instanceof Error)) concludePaid(asked, found.amount);
    else if (found.code === "cancelled") conclude(CANCELLED, "error");
    else if (found.code === "burnt") conclude(found.message, "error");
    else if (found.code === "not_found" || (isHandedOver && count === orders.length)) {
      // A wallet loses its orders with its store.
      if (isHandedOver) reopen(asked);
      if (found.code === "not_found" && !twinIds.length) say("send-result", `The wallet has not got this payment. ${obstacle || "Trying again cannot pay twice."}`);
    }
  }
  showControls();
}

/** @param {string} address The wallet that is unlocked. An attempt at any other is dropped. */
export function startSending(address) {
  wallet = address;
  recallPast(address);
  /** @type {Attempt | null} */
  const earlier = JSON.parse(host.memory.getItem("attempt") ?? "null");
  remember(earlier?.wallet === address ? earlier : null);
  if (attempt) reopen(attempt);
  tellInterruption(Boolean(attempt));
  showControls();
  if (attempt) element("send").scrollIntoView({ block: "nearest" });
}

onSubmit("send", () => null);
element("send").addEventListener("input", forgetLastPayment);
element("payment").addEventListener("keydown", ({ key, target }) => {
  // Enter pays nothing. It puts a phone's keyboard away, and shows the button that does.
  if (key !== "Enter" || !(target instanceof HTMLInputElement)) return;
  target.blur();
  if (!element("send-result").textContent) say("send-result", "Press Send to pay.", "hint");
  element("pay").scrollIntoView({ block: "nearest" });
});
const shownTerms = () => FIELDS.map((field) => element(field).value);
onTap(element("pay"), () => ["pay", shownTerms()], () => element("send").reportValidity() && whileBusy(() => send(false)));
onTap(element("twice"), () => ["twice", shownTerms(), twinIds, paidId], () => whileBusy(() => send(true)));
onTap(element("give-up"), () => ["give-up", attempt?.id], giveUp);
addEventListener("pagehide", () => {
  wasLeft = isBusy;
  if (isBusy || (attempt && !isHandedOver)) markInterruption(Boolean(attempt));
});
onCancelOutcome(concludeCancel);
element("to").addEventListener("input", fillFromRequest);
