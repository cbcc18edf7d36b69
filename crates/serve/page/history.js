// The payments: newest first, a page at a time, with a search.

import { toTokens } from "./amounts.js";
import { get } from "./api.js";
import { namePayee } from "./contacts.js";
import { element, failure, make, onSubmit, say } from "./elements.js";
import { areTwins } from "./twins.js";

const PAGE_ROWS = 100;
const NAMES = { received: "Received", matched: "Invoice made", sent: "Sent", named: "Payee learnt", lost: "Lost" };
const SIGNS = { received: "+", matched: "", sent: "−", named: "", lost: "−" };

/**
 * What is listed: the events that match `search`, up to `newest` and back to `next`.
 * @typedef {{ search: string, newest: number, next: number | null, rows: number, isLoaded: boolean }} View
 * @type {(search: string) => View}
 */
const newView = (search) => ({ search, newest: 0, next: null, rows: PAGE_ROWS, isLoaded: false });

let view = newView("");
/** The server's run. Between two, its books may be rebuilt, and then number their events otherwise. */
let run = "";
let lastEvent = 0;
let isComplete = false;
/**
 * The ids of the orders that are under way. One that has paid stays among them until its recipient is told.
 * @type {string[]}
 */
let openIds = [];
/**
 * The ids that had paid before this tab's cancel arrived.
 * @type {Set<string>}
 */
const lateIds = new Set();
/** @type {WeakMap<Element, import("./api.js").WalletEvent>} */
const sentEvents = new WeakMap();
/** @type {() => void} */
let afterChange = () => {};
/** Changes of the list run one after another. */
let changes = Promise.resolve();

/**
 * @param {string} style
 * @param {string} name
 * @param {string} amount
 * @param {import("./api.js").Transfer} transfer
 * @param {Record<string, string | null | undefined>} facts Shown when the row is opened.
 */
export function row(style, name, amount, { unix_ms, memo, to }, facts) {
  const summary = make("summary", "");
  summary.append(make("span", "type", name), make("bdi", "memo", memo), make("span", "amount", amount));
  summary.append(make("span", "time", new Date(unix_ms).toLocaleString()));
  if (to) summary.append(namePayee(make("span", "to"), to));
  const list = make("dl", "");
  for (const [label, text] of Object.entries({ To: to, ...facts })) {
    if (text) list.append(make("dt", "", label), make("dd", "", text));
  }
  const details = make("details", style);
  details.append(summary, list);
  return details;
}

/** @param {import("./api.js").WalletEvent} event */
function eventRow(event) {
  const { type, amount, key, payment_id, to } = event;
  const facts = { ...(type === "sent" && !to && { To: "Not known to this copy of the wallet" }), Id: payment_id, Key: key };
  const name = type === "matched" && event.completes_invoice ? "Invoice paid" : NAMES[type];
  const details = row(type, name, amount ? `${SIGNS[type]}${toTokens(amount)}` : "", event, facts);
  if (type === "sent") sentEvents.set(details, event);
  if (type === "sent" && payment_id) {
    details.dataset.id = payment_id;
    nameSentRow(details);
  }
  return details;
}

/** @param {Element} details */
function nameSentRow(details) {
  const id = details.getAttribute("data-id") ?? "";
  const isOpen = details.classList.toggle("waiting", openIds.includes(id));
  const name = `${isOpen ? "Paid, recipient not told yet" : NAMES.sent}${lateIds.has(id) ? ", too late to cancel" : ""}`;
  const label = details.querySelector(".type");
  if (label && label.textContent !== name) label.textContent = name;
}

/** @param {string} id */
export function markLateCancel(id) {
  lateIds.add(id);
  markOpenOrders(openIds);
}

/**
 * Whether a listed payment was sent with the order's terms, and no earlier.
 * @param {import("./api.js").Transfer} order
 */
export const isSentAgain = (order) =>
  [...element("history").children].map((it) => sentEvents.get(it)).some((it) => it && it.unix_ms >= order.unix_ms && areTwins(it, order));

/** @param {() => void} listener */
export const onHistoryChange = (listener) => void (afterChange = listener);

/** @param {string[]} ids */
export function markOpenOrders(ids) {
  openIds = ids;
  element("history").querySelectorAll("[data-id]").forEach(nameSentRow);
}

/**
 * A page of rows from between two events. The server searches only so far in one request.
 * @param {View} target
 * @param {number} after
 * @param {number | null} before
 */
async function load(target, after, before) {
  const rows = [];
  while (before !== null && rows.length < PAGE_ROWS && target === view) {
    /** @type {import("./api.js").Answers["history"]} */
    const page = await get("history", { after, before, search: target.search, limit: PAGE_ROWS - rows.length });
    rows.push(...page.events.map(eventRow));
    before = page.next;
  }
  return { rows, next: before };
}

export function showNote() {
  const isEmpty = !element("history").childElementCount && !(view.search && element("refused").childElementCount);
  let note = "";
  if (!view.isLoaded) note = "Loading…";
  else if (!isComplete) note = "Not up to date: payments may be missing from this list.";
  else if (isEmpty) note = view.search ? "No payment matches." : "No payments yet. They appear here once they are final.";
  say("history-note", note, "hint");
  element("older").hidden = view.next === null;
}

/** @param {(target: View) => Promise<void>} work */
function change(work) {
  const done = changes.then(() => work(view)).then(afterChange).finally(showNote);
  changes = done.catch((error) => say("history-note", failure(error).message));
  return done;
}

/** @param {View} target */
async function addNewer(target) {
  const [list, newest] = [element("history"), lastEvent];
  if (target.isLoaded && newest === target.newest) return;
  // A page that stays open at a busy till starts afresh now and then.
  const keeps = target.isLoaded && newest > target.newest && list.childElementCount < target.rows + 10 * PAGE_ROWS;
  const { rows, next } = await load(target, keeps ? target.newest : 0, newest + 1);
  if (target !== view) return;
  if (keeps && next === null) {
    list.prepend(...rows);
  } else {
    list.replaceChildren(...rows);
    Object.assign(target, { next, rows: PAGE_ROWS });
  }
  Object.assign(target, { newest, isLoaded: true });
}

/** @param {View} target */
async function addOlder(target) {
  const { rows, next } = await load(target, 0, target.next);
  if (target !== view) return;
  element("history").append(...rows);
  Object.assign(target, { next, rows: target.rows + rows.length });
}

/** @param {import("./api.js").Status | null} status Null if the wallet cannot be reached. */
export async function showHistory(status) {
  isComplete = Boolean(status?.complete);
  if (!status) return showNote();
  if (status.run !== run) view = newView(view.search);
  [run, lastEvent] = [status.run, status.last_event];
  await change(addNewer);
}

function search() {
  view = newView(element("search").value.trim());
  element("history").replaceChildren();
  showNote();
  change(addNewer);
}

onSubmit("find", search);
element("search").addEventListener("input", search);
element("older").addEventListener("click", () => change(addOlder));
