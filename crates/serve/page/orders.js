// The orders that are under way, and those that ended unpaid, above the history.

import { toTokens } from "./amounts.js";
import { cancelPayment, findPayment, sentence } from "./api.js";
import { element, failure, make, say } from "./elements.js";
import { row } from "./history.js";

/** @typedef {import("./api.js").Answers["payments"]} Lists */
/** @typedef {{ id: string, after_refusal?: string }} Follower A request, and the refusal that it follows. */

/** @type {Lists} */
let lists = { orders: [], count: 0, refused: [] };
let shown = "";
/** The order whose cancel is said to have no outcome yet. */
let unconfirmedId = "";
/** The order that is said to be cancelled. A request may be paid later under the same id. */
let cancelledId = "";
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

/**
 * @param {HTMLElement} details
 * @param {string} note
 * @param {string} label
 * @param {() => unknown} action
 */
function withButton(details, note, label, action) {
  const [item, footer, button] = [make("div", "order"), make("p", "hint", note), make("button", "quiet", label)];
  button.addEventListener("click", action);
  footer.append(button);
  item.append(details, footer);
  return item;
}

/** @param {import("./api.js").Terms} order */
const factsOf = ({ recipients, id }) => ({ Recipients: recipients > 1 ? String(recipients) : "", Id: id });

/**
 * True if the id is closed, and has not paid.
 * @param {import("./api.js").Order} order
 */
async function cancel({ id, amount }) {
  const what = `the payment of ${toTokens(amount)} tokens`;
  [unconfirmedId, cancelledId] = [id, ""];
  say("order-result", `Cancelling ${what}…`, "hint");
  const outcome = await cancelPayment(id).catch(() => null);
  if (outcome) {
    if (unconfirmedId === id) unconfirmedId = "";
    cancelledId = outcome.paid ? "" : id;
    say("order-result", outcome.paid ? `Too late to cancel ${what}: it was sent.` : `Cancelled ${what}. Nothing was paid.`, "hint");
  } else if (unconfirmedId === id) {
    say("order-result", `The cancellation is not confirmed, so ${what} may still be sent.`);
  }
  return outcome?.paid === false;
}

/** @param {import("./api.js").Order} order */
function waitingRow(order) {
  const details = row("waiting", "Waiting", `−${toTokens(order.amount)}`, order, factsOf(order));
  const isProposed = order.waiting === "saving";
  const note = `It is ${order.reason}${isProposed ? ", so it may be too late to cancel" : ""}.`;
  return withButton(details, note, isProposed ? "Try to cancel" : "Cancel", () => cancel(order));
}

/** @param {import("./api.js").RefusedOrder} order */
function refusedRow(order) {
  const details = row("refused", "Not sent", toTokens(order.amount), order, factsOf(order));
  return withButton(details, sentence(order.reason), "Dismiss", () => {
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

/** @param {import("./api.js").Order} order */
async function cancelLost(order) {
  if ((await cancel(order)) && lost.has(order)) lost.set(order, true);
  showOrders(lists);
}

/** @param {[import("./api.js").Order, boolean]} entry */
function lostRow([order, isClosed]) {
  const details = row("refused", isClosed ? "Not sent" : "Unknown", toTokens(order.amount), order, factsOf(order));
  const unknown = "The wallet no longer has this payment, but another copy of it may pay it. Cancel it before you send it again.";
  if (!isClosed) return withButton(details, unknown, "Cancel", () => cancelLost(order));
  return withButton(details, "This payment was cancelled or refused. Nothing was paid.", "Dismiss", () => {
    unfollow(order);
    showOrders(lists);
  });
}

/**
 * Whether the refusal ends this request. A copy that is behind lists an earlier one. Their names begin with their numbers.
 * @param {import("./api.js").RefusedOrder} refused
 * @param {Follower} request
 */
export const ends = ({ id, refusal }, request) =>
  id === request.id && (refusal === null || parseInt(refusal) > parseInt(request.after_refusal ?? "0"));

/** @param {import("./api.js").Order & Follower} order */
export function followOrder(order) {
  if (!followed.has(order.id)) followed.set(order.id, order);
}

/**
 * Asks after the followed orders that have left the lists.
 * @param {Lists} current
 */
export async function findLostOrders({ orders, count, refused }) {
  const find = async (/** @type {import("./api.js").Order & Follower} */ order) => {
    if (orders.some(({ id }) => id === order.id)) return lost.delete(order);
    if (refused.some((it) => ends(it, order))) return unfollow(order);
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
  if (unconfirmedId && count === orders.length && !orders.some(({ id }) => id === unconfirmedId)) {
    // Its row, among the refused or in the history, now tells the outcome.
    unconfirmedId = "";
    say("order-result", "");
  }
  if (cancelledId && !lists.refused.some(({ id }) => id === cancelledId)) {
    cancelledId = "";
    say("order-result", "");
  }
  const lostIds = [...lost.keys()].map(({ id }) => id);
  const refused = lists.refused.filter((order) => !gone.includes(markOf(order)) && !lostIds.includes(order.id));
  const listed = [orders, refused].map((list) => list.map(({ id, unix_ms, reason }) => [id, unix_ms, reason]));
  const summary = JSON.stringify([count, listed, [...lost].map(([{ id }, isClosed]) => [id, isClosed])]);
  if (summary === shown) return;
  shown = summary;
  element("orders").replaceChildren(...orders.map(waitingRow));
  if (count > orders.length) element("orders").append(make("p", "hint", `${count - orders.length} more are waiting.`));
  element("refused").replaceChildren(...[...lost].map(lostRow), ...refused.map(refusedRow));
}
