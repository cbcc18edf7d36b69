// Twins: payments with one payee, amount and memo. Either may be the other, entered again.

import { get } from "./api.js";

/** @typedef {Pick<import("./api.js").Transfer, "to" | "amount" | "memo">} Terms */

/**
 * A payee that this copy has yet to learn may be any.
 * @type {(one: Terms, other: Terms) => boolean}
 */
export const areTwins = (one, other) => (one.to ?? other.to) === other.to && one.amount === other.amount && one.memo === other.memo;

/** @param {import("./api.js").WalletEvent} event */
const nameOf = ({ type, key }) => `${type}/${key}`;

/**
 * Names the newest payment that was sent, or else an event long past. All copies of a wallet list those
 * payments in one order, but each has its own dates, and its own places for receipts.
 */
export async function lastEvent() {
  const { events, next } = await get("history", { limit: 1000 });
  const event = events.find(({ type }) => type === "sent") ?? (next === null ? undefined : events.at(-1));
  return event && nameOf(event);
}

/**
 * The ids of the payments with these terms that are under way, or were sent after the event `since`.
 * @param {Terms} terms
 * @param {string} [since]
 */
export async function findTwins(terms, since) {
  // The orders come first, so that one which ends meanwhile is in the history.
  const { orders } = await get("payments", { limit: 1000 });
  const ids = orders.filter((it) => areTwins(it, terms)).map(({ id }) => id);
  for (let query = {}; ; ) {
    const { events, next } = await get("history", { ...query, limit: 1000 });
    const end = events.map(nameOf).indexOf(since ?? "");
    const newer = end < 0 ? events : events.slice(0, end);
    ids.push(...newer.filter((it) => it.type === "sent" && areTwins(it, terms)).map((it) => it.payment_id ?? it.key));
    if (next === null || end >= 0) return ids;
    query = { before: next };
  }
}
