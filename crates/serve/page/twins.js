// Twins: payments with one payee, amount and memo. Either may be the other, entered again.
//
// One rule guards the send form: ask if a twin has waited or was sent at any time since the form was filled in.
// A twin that is known to have ended unpaid does not count, nor one that the person has answered for.
// The page looks before it sends, and the wallet looks again as it takes the order, and as it pays it.

import { get, host } from "./api.js";

/**
 * @typedef {Pick<import("./api.js").Transfer, "to" | "amount" | "memo">} Terms
 * @typedef {{ since?: string, besideIds?: string[] }} Past What a form's author knew: the payments up to the one with the key `since`, and these payments.
 */

const MOST_WAITED = 1000;
/** More than a person can send between two looks at the history. */
const MOST_TOLD = 10;

let storageKey = "";
/**
 * The newest part of the history that the page has seen. Without a key, all of it is news.
 * @type {{ key?: string, run: string, last_event: number } | null}
 */
let seen = null;
/**
 * The last payments that the person was told are paid.
 * @type {string[]}
 */
let toldIds = [];
/**
 * Null while the form is untouched.
 * @type {Past | null}
 */
let past = null;
/**
 * The orders that have waited since, by id. A backup or another copy lists none of them, and they may still be paid.
 * @type {Map<string, Terms>}
 */
let waited = new Map();
/**
 * The orders that were last seen waiting.
 * @type {import("./api.js").Order[]}
 */
let waiting = [];

/**
 * A payee that this copy has yet to learn may be any.
 * @type {(one: Terms, other: Terms) => boolean}
 */
export const areTwins = (one, other) => (one.to ?? other.to) === other.to && one.amount === other.amount && one.memo === other.memo;

/**
 * Notes the newest payment that was sent. Only those have a place that all copies of a wallet share.
 * @param {{ run: string, last_event: number }} status
 */
export async function followHistory({ run, last_event }) {
  if (!storageKey || (seen?.run === run && seen.last_event === last_event)) return;
  const [after, key] = seen?.run === run ? [seen.last_event, seen.key] : [0, undefined];
  const { events } = await get("history", { after, limit: 1000 });
  const event = events.find(({ type }) => type === "sent");
  seen = { key: event?.key ?? key, run, last_event };
}

/** The first look needs no status, which an outage delays. */
export const startFollowingHistory = async () => seen ?? followHistory({ run: "none", last_event: 0 });

/** @param {import("./api.js").Answers["payments"]} lists */
export function followWaiting({ orders, refused }) {
  waiting = orders.filter(({ sent }) => !sent);
  for (const { id } of refused) waited.delete(id);
  for (const order of orders) waited.set(order.id, order);
  for (const id of [...waited.keys()].slice(0, -MOST_WAITED)) waited.delete(id);
}

/** @param {string} id It has ended unpaid. */
export const dismissTwin = (id) => void waited.delete(id);

/** @param {string} id The form has said that it is paid, perhaps before the history has it or while the wallet lists it. */
export const noteTold = (id) => void (toldIds = [...new Set([...toldIds, id])].slice(-MOST_TOLD));

/** @param {Past | null} next Null for an empty form. A reload empties it too, but who fills it in again means the same payment. */
export function setPast(next) {
  if (!past) waited = new Map(waiting.map((it) => [it.id, it]));
  // Up to 0.6.0 a type stood before the key.
  past = next && { since: next.since?.split("/").at(-1), besideIds: next.besideIds };
  if (past) host.memory.setItem(storageKey, JSON.stringify(past));
  else host.memory.removeItem(storageKey);
}

/** The form's past, which ends at its first touch. No later edit moves it. */
export function pastOfForm() {
  if (!past) setPast({ since: seen?.key, besideIds: toldIds });
  return /** @type {Past} */ (past);
}

/** @param {string[]} ids The person wants the form paid beside these. */
export const answerFor = (ids) => setPast({ ...pastOfForm(), besideIds: [...(pastOfForm().besideIds ?? []), ...ids] });

/** @param {string} address The wallet that is unlocked. */
export function recallPast(address) {
  storageKey = `form/${address}`;
  const stored = host.memory.getItem(storageKey);
  if (stored) setPast(JSON.parse(stored));
}

/**
 * The ids of the form's twins, those that were sent, whether the wallet could know of all, and its lists.
 * @param {Terms & { to: string }} terms
 */
export async function findTwins(terms) {
  const { since, besideIds = [] } = pastOfForm();
  // These look for other copies' payments.
  const isUpToDate = async () => (await get("balance")).complete && (await get("status")).complete;
  const [isComplete, twins] = await Promise.all([isUpToDate(), get("twins", since ? { ...terms, since } : terms)]);
  twins.sent.filter((id) => besideIds.includes(id)).forEach(noteTold);
  const lists = await get("payments", { limit: 1000 });
  followWaiting(lists);
  const waitedIds = [...waited].filter(([, it]) => areTwins(it, terms)).map(([id]) => id);
  const ids = [...new Set([...waitedIds, ...twins.waiting, ...twins.sent])].filter((id) => !besideIds.includes(id));
  return { ids, sentIds: twins.sent, isComplete: isComplete && twins.complete, lists };
}
