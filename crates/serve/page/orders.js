// The orders that are under way, and those that ended unpaid, above the history.

import { toTokens } from "./amounts.js";
import { ends, findPayment, get, host, sentence } from "./api.js";
import { cancel, onCancelOutcome } from "./cancels.js";
import { element, failure, make, say } from "./elements.js";
import { isSentAgain, markOpenOrders, onHistoryChange, row, showNote } from "./history.js";
import { onTap } from "./taps.js";

/** @typedef {import("./api.js").Answers["payments"]} Lists */
/** @typedef {import("./api.js").Follower} Follower */

/** More rows of unsent payments would bury the history, so they are folded away. */
const MOST_UNFOLDED = 2;

let isUnfolded = false;
/** @type {Lists} */
let lists = { orders: [], count: 0, refused: [] };
let shown = "";
/**
 * The refused orders that the search finds, by id. Null if nothing is searched for.
 * @type {string[] | null}
 */
let foundIds = null;
/**
 * The ids that the wallet lists as under way, though the history has them as sent.
 * @type {Set<string>}
 */
let sent = new Set();
/**
 * The orders that this tab has handed over, by id, until the wallet's own lists tell their outcomes.
 * @type {Map<string, import("./api.js").Order & Follower>}
 */
const followed = new Map();
/**
 * Those of them that the wallet has lost, and whether their ids are closed unpaid. Until then another copy may pay them.
 * @type {Map<import("./api.js").Order, boolean>}
 */
const lost = new Map();

/**
 * When an order was made, and a checksum of its id. The browser's next user sees no payee, amount or id.
 * @param {import("./api.js").RefusedOrder} order
 */
const markOf = ({ unix_ms, id }) => `${unix_ms}/${[...id].reduce((sum, it) => (sum * 257 + it.charCodeAt(0)) % 2147483647, 0)}`;

/**
 * The marks of the dismissed orders.
 * @returns {string[]}
 */
const dismissed = () => JSON.parse(localStorage.dismissed ?? "[]");

/** @type {(details: HTMLElement, note: string) => HTMLElement} */
function withNote(details, note) {
  const item = make("div", "order");
  item.append(details, make("p", "hint", note));
  return item;
}

/**
 * @param {import("./api.js").Terms} order
 * @param {HTMLElement} details
 * @param {string} note
 * @param {string} label
 * @param {() => unknown} action
 */
function withButton({ id, unix_ms }, details, note, label, action) {
  const [item, button] = [withNote(details, note), make("button", "quiet", label)];
  onTap(button, () => [label === "Dismiss", id, unix_ms], action);
  item.lastElementChild?.append(button);
  return item;
}

/** @param {import("./api.js").Terms} order */
const factsOf = ({ recipients, id }) => ({ Recipients: recipients > 1 ? String(recipients) : "", Id: id });

/** @param {import("./api.js").Order} order */
const cancelOrder = (order) => cancel(followed.get(order.id) ?? order, order.amount);

/** @param {import("./api.js").Order} order */
function waitingRow(order) {
  const details = row("waiting", "Waiting", `−${toTokens(order.amount)}`, order, factsOf(order));
  if (order.waiting === "refusal") return withNote(details, `It is ${order.reason}.`);
  const isProposed = order.waiting === "saving";
  const note = `It is ${order.reason}${isProposed ? ", so it may be too late to cancel" : ""}.`;
  return withButton(order, details, note, isProposed ? "Try to cancel" : "Cancel", () => cancelOrder(order));
}

/**
 * The note stands just above the history, so it must not seem to deny a payment there.
 * @type {(order: import("./api.js").Terms, reason: string) => string}
 */
const unpaidNote = (order, reason) => (isSentAgain(order) ? `${reason.replace(" Nothing was paid.", "")} The same payment was sent later.` : reason);

/** @param {import("./api.js").RefusedOrder} order */
function refusedRow(order) {
  const details = row("refused", "Not sent", toTokens(order.amount), order, factsOf(order));
  return withButton(order, details, unpaidNote(order, sentence(order.reason)), "Dismiss", () => {
    const listed = lists.refused.map(markOf);
    localStorage.dismissed = JSON.stringify([...dismissed().filter((it) => listed.includes(it)), markOf(order)]);
    showOrders(lists);
  });
}

/** @param {import("./api.js").Order} order */
function unfollow(order) {
  followed.delete(order.id);
  lost.delete(order);
}

/** @param {[import("./api.js").Order, boolean]} entry */
function lostRow([order, isClosed]) {
  const details = row("refused", isClosed ? "Not sent" : "Unknown", toTokens(order.amount), order, factsOf(order));
  const unknown = "The wallet no longer has this payment, but another copy of it may pay it. Cancel it before you send it again.";
  if (!isClosed) return withButton(order, details, unknown, "Cancel", () => cancelOrder(order));
  return withButton(order, details, unpaidNote(order, "This payment was cancelled or refused. Nothing was paid."), "Dismiss", () => {
    unfollow(order);
    showOrders(lists);
  });
}

/** @param {import("./api.js").Order & Follower} order */
export function followOrder(order) {
  if (!followed.has(order.id)) followed.set(order.id, order);
}

/** @param {string} id */
export const isUntold = (id) => sent.has(id);

async function searchRefused() {
  const search = element("search").value.trim();
  const found = search ? (await get("payments", { search })).refused.map(({ id }) => id) : null;
  if (search === element("search").value.trim()) foundIds = found;
}

/**
 * The wallet's lists, without the orders that have paid. One stays open until its recipient is told.
 * @returns {Promise<Lists>}
 */
export async function getOrders() {
  const [all] = await Promise.all([get("payments"), searchRefused()]);
  const ids = all.orders.map(({ id }) => id);
  markOpenOrders(ids);
  const { events } = ids.length ? await get("history") : { events: [] };
  sent = new Set(ids.filter((id, at) => sent.has(id) || all.orders[at].sent || events.some((it) => it.type === "sent" && it.payment_id === id)));
  const untold = sent.size === 1 ? "A payment is paid, but its recipient has" : `${sent.size} payments are paid, but their recipients have`;
  say("untold", sent.size ? `${untold} not been told yet, and cannot see the money. ${host.ifClosed}` : "", "hint");
  return { ...all, orders: all.orders.filter(({ id }) => !sent.has(id)), count: all.count - sent.size };
}

/**
 * Asks after the followed orders that have left the lists.
 * @param {Lists} current
 */
export async function findLostOrders({ orders, count, refused }) {
  const find = async (/** @type {import("./api.js").Order & Follower} */ order) => {
    if (orders.some(({ id }) => id === order.id)) return lost.delete(order);
    if (sent.has(order.id) || refused.some((it) => ends(it, order))) return unfollow(order);
    const found = await findPayment(order.id).catch(failure);
    if (!(found instanceof Error)) return unfollow(order);
    const isClosed = found.code === "cancelled" || lost.get(order) === true;
    const isLost = isClosed || found.code === "not_found" || (found.code && count === orders.length);
    if (followed.has(order.id) && isLost) lost.set(order, isClosed);
  };
  await Promise.all([...followed.values()].map(find));
  showOrders(lists);
}

/** @param {Lists} current */
export function showOrders(current) {
  lists = current;
  const [{ orders, count }, gone] = [lists, dismissed()];
  const lostIds = [...lost.keys()].map(({ id }) => id);
  const refused = lists.refused.filter((order) => !gone.includes(markOf(order)) && !lostIds.includes(order.id) && (foundIds?.includes(order.id) ?? true));
  // What may still be paid is shown in any search.
  const lostRows = [...lost].filter(([, isClosed]) => !isClosed || !foundIds);
  const listed = [orders, refused].map((list) => list.map(({ id, unix_ms, reason }) => [id, unix_ms, reason]));
  const resent = [...refused, ...lost.keys()].map(isSentAgain);
  const summary = JSON.stringify([isUnfolded, count, listed, resent, lostRows.map(([{ id }, isClosed]) => [id, isClosed])]);
  if (summary === shown) return;
  shown = summary;
  element("orders").replaceChildren(...orders.map(waitingRow));
  if (count > orders.length) element("orders").append(make("p", "hint", `${count - orders.length} more are waiting.`));
  const rows = [...refused].sort((one, other) => other.unix_ms - one.unix_ms).map(refusedRow);
  const older = rows.slice(MOST_UNFOLDED);
  for (const it of older) it.hidden = !isUnfolded;
  element("refused").replaceChildren(...lostRows.map(lostRow), ...rows);
  Object.assign(element("unfold"), { hidden: !older.length, textContent: `${isUnfolded ? "Hide" : "Show"} ${older.length} more not sent` });
  showNote();
}

element("search").addEventListener("input", async () => {
  // The history says so if the wallet cannot be reached.
  await searchRefused().catch(failure);
  showOrders(lists);
});

onTap(element("unfold"), () => ["unfold"], () => {
  isUnfolded = !isUnfolded;
  showOrders(lists);
});
onHistoryChange(() => showOrders(lists));
onCancelOutcome((id, isPaid) => {
  const order = followed.get(id);
  if (order && !isPaid && lost.has(order)) lost.set(order, true);
  showOrders(lists);
});
