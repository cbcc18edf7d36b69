// Twins: payments with one payee, amount and memo. Either may be the other, entered again.

import { get } from "./api.js";

/** @typedef {Pick<import("./api.js").Transfer, "to" | "amount" | "memo">} Terms */

/**
 * A payee that this copy has yet to learn may be any.
 * @type {(one: Terms, other: Terms) => boolean}
 */
export const areTwins = (one, other) => (one.to ?? other.to) === other.to && one.amount === other.amount && one.memo === other.memo;

/** The time of the latest payment that was sent, or an earlier one. The browser's clock need not agree with the wallet's. */
export async function lastSentMs() {
  const { events } = await get("history");
  return Math.max(0, ...events.filter(({ type }) => type === "sent").map(({ unix_ms }) => unix_ms));
}

/**
 * The ids of the payments with these terms that are under way, or were sent after `sinceMs`.
 * @param {Terms} terms
 * @param {number} sinceMs
 */
export async function findTwins(terms, sinceMs) {
  // The orders come first, so that one which ends meanwhile is in the history.
  const { orders } = await get("payments", { limit: 1000 });
  const ids = orders.filter((it) => areTwins(it, terms)).map(({ id }) => id);
  for (let query = {}; ; ) {
    const { events, next } = await get("history", { ...query, limit: 1000 });
    const sent = events.filter(({ type }) => type === "sent");
    const newer = sent.filter(({ unix_ms }) => unix_ms > sinceMs);
    ids.push(...newer.filter((it) => areTwins(it, terms)).map((it) => it.payment_id ?? it.key));
    if (next === null || (sent.length && !newer.length)) return ids;
    query = { before: next };
  }
}
