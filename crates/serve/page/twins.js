// Twins: payments with one payee, amount and memo. Either may be the other, entered again.
//
// One rule guards the send form: ask if a twin has waited or was sent at any time since the form was filled in.
// A twin that is known to have ended unpaid does not count, nor one that the person has answered for.

import { get, host } from "./api.js";

/**
 * @typedef {Pick<import("./api.js").Transfer, "to" | "amount" | "memo">} Terms
 * @typedef {{ since?: string, besideIds?: string[] }} Past What a form's author knew: the events until `since`, and these payments.
 */

const MOST_WAITED = 1000;
/** More than a person can send between two looks at the history. */
const MOST_TOLD = 10;

let storageKey = "";
/**
 * The newest part of the history that the page has seen. Without a name, all of it is news.
 * @type {{ name?: string, run: string, last_event: number } | null}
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
let releaseTurn = () => {};

/**
 * A payee that this copy has yet to learn may be any.
 * @type {(one: Terms, other: Terms) => boolean}
 */
export const areTwins = (one, other) => (one.to ?? other.to) === other.to && one.amount === other.amount && one.memo === other.memo;

/** @param {import("./api.js").WalletEvent} event */
const nameOf = ({ type, key }) => `${type}/${key}`;

/**
 * Notes the newest payment that was sent, or else an event long past. All copies of a wallet list those
 * payments in one order, but each has its own dates, and its own places for receipts.
 * @param {{ run: string, last_event: number }} status
 */
export async function followHistory({ run, last_event }) {
  if (!storageKey || (seen?.run === run && seen.last_event === last_event)) return;
  const [after, name] = seen?.run === run ? [seen.last_event, seen.name] : [0, undefined];
  const { events, next } = await get("history", { after, limit: 1000 });
  const event = events.find(({ type }) => type === "sent") ?? (next === null ? undefined : events.at(-1));
  seen = { name: event ? nameOf(event) : name, run, last_event };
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
  past = next && { since: next.since, besideIds: next.besideIds };
  if (past) host.memory.setItem(storageKey, JSON.stringify(past));
  else host.memory.removeItem(storageKey);
}

/** The form's past, which ends at its first touch. No later edit moves it. */
export function pastOfForm() {
  if (!past) setPast({ since: seen?.name, besideIds: toldIds });
  return /** @type {Past} */ (past);
}

/** @param {string[]} ids The person wants the form paid beside these. */
export const answerFor = (ids) => setPast({ ...pastOfForm(), besideIds: [...(pastOfForm().besideIds ?? []), ...ids] });

/** @param {string} address The wallet that is unlocked. */
export function recallPast(address) {
  storageKey = `form/${address}`;
  past = JSON.parse(host.memory.getItem(storageKey) ?? "null");
}

/**
 * The ids of the payments with these terms that were sent after the event `since`.
 * @param {Terms} terms
 * @param {string} [since]
 */
async function findSent(terms, since) {
  const ids = [];
  for (let query = {}; ; ) {
    const { events, next } = await get("history", { ...query, limit: 1000 });
    const end = events.map(nameOf).indexOf(since ?? "");
    const newer = end < 0 ? events : events.slice(0, end);
    ids.push(...newer.filter((it) => it.type === "sent" && areTwins(it, terms)).map((it) => it.payment_id ?? it.key));
    if (next === null || end >= 0) return ids;
    query = { before: next };
  }
}

/**
 * Tabs take turns with equal payments, since the wallet lists none that is still on its way. Plain HTTP has no locks.
 * @param {Terms} terms
 */
function awaitTurn({ to, amount, memo }) {
  return new Promise((begin) => {
    const hold = () => new Promise((end) => begin((releaseTurn = () => end(null))));
    // A browser may also deny them.
    Promise.resolve(navigator.locks?.request(`send/${to}/${amount}/${memo}`, hold)).then(begin, begin);
  });
}

/** The payment for which `findTwins` was asked is held back, or the wallet has had its time to take it. */
export const endTurn = () => releaseTurn();

/**
 * The ids of the form's twins, those that were sent, whether the wallet could know of all, and its lists.
 * @param {Terms} terms
 */
export async function findTwins(terms) {
  const { since, besideIds } = pastOfForm();
  await awaitTurn(terms);
  // An order that ends meanwhile is in these lists or in the history, and one that begins is in the last lists.
  followWaiting(await get("payments", { limit: 1000 }));
  // The balance looks for other copies' payments, and the status waits until the history has them.
  const isComplete = (await get("balance")).complete && (await get("status")).complete;
  const sentIds = await findSent(terms, since);
  sentIds.filter((id) => besideIds?.includes(id)).forEach(noteTold);
  const lists = await get("payments", { limit: 1000 });
  followWaiting(lists);
  const waitedIds = [...waited].filter(([, it]) => areTwins(it, terms)).map(([id]) => id);
  return { ids: [...new Set([...waitedIds, ...sentIds])].filter((id) => !besideIds?.includes(id)), sentIds, isComplete, lists };
}
