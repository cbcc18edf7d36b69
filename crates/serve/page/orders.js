// The orders that are under way, and those that ended unpaid, above the history.

import { toTokens } from "./amounts.js";
import { cancelPayment, sentence } from "./api.js";
import { element, make, say } from "./elements.js";
import { row } from "./history.js";

/** @typedef {import("./api.js").Answers["payments"]} Lists */

/** @type {Lists} */
let lists = { orders: [], count: 0, refused: [] };
let shown = "";
/** The order whose cancel is said to have no outcome yet. */
let unconfirmedId = "";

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

/** @param {import("./api.js").Order} order */
async function cancel({ id, amount }) {
  const what = `the payment of ${toTokens(amount)} tokens`;
  unconfirmedId = id;
  say("order-result", `Cancelling ${what}…`, "hint");
  const outcome = await cancelPayment(id).catch(() => null);
  if (outcome) {
    if (unconfirmedId === id) unconfirmedId = "";
    say("order-result", outcome.paid ? `Too late to cancel ${what}: it was sent.` : `Cancelled ${what}. Nothing was paid.`, "hint");
  } else if (unconfirmedId === id) {
    say("order-result", `The cancellation is not confirmed, so ${what} may still be sent.`);
  }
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

/** @param {Lists} current */
export function showOrders(current) {
  lists = current;
  const [{ orders, count }, gone] = [lists, dismissed()];
  if (unconfirmedId && count === orders.length && !orders.some(({ id }) => id === unconfirmedId)) {
    // Its row, among the refused or in the history, now tells the outcome.
    unconfirmedId = "";
    say("order-result", "");
  }
  const refused = lists.refused.filter((order) => !gone.includes(markOf(order)));
  const summary = JSON.stringify([count, [orders, refused].map((list) => list.map(({ id, unix_ms, reason }) => [id, unix_ms, reason]))]);
  if (summary === shown) return;
  shown = summary;
  element("orders").replaceChildren(...orders.map(waitingRow));
  if (count > orders.length) element("orders").append(make("p", "hint", `${count - orders.length} more are waiting.`));
  element("refused").replaceChildren(...refused.map(refusedRow));
}
