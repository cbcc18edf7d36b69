// What the page has left in doubt, kept by the wallet for the next tab. After a crash localStorage would be seconds old.
//
// The wallet takes no payment until it has stored this, so only a cancel does harm by being lost. Each therefore stands in
// localStorage too, under a nonce, until the wallet has it. Whichever tab gets the wallet adds those whose nonces are new.

import { call } from "../api.js";

/** @typedef {import("../cancels.js").Cancel} Cancel */

const CANCELS = "cancels/";
const UNSTORED = "unstored/";
/** More than a crash can bring back to localStorage. */
const MOST_NONCES = 200;

/** @type {Record<string, string | undefined>} */
let items = {};

/** @type {(text: string | undefined) => Cancel[]} */
const listIn = (text) => JSON.parse(text ?? "[]");

/** @type {() => string[]} */
const nonces = () => JSON.parse(items.nonces ?? "[]");

/** @param {string} nonce */
const count = (nonce) => void (items.nonces = JSON.stringify([...nonces(), nonce].slice(-MOST_NONCES)));

/** @type {(key: string, list: Cancel[]) => Cancel[]} */
const lackedBy = (key, list) => list.filter(({ id }) => !listIn(items[key]).some((it) => it.id === id));

/** @type {(key: string, list: Cancel[]) => string} */
const unionWith = (key, list) => JSON.stringify([...listIn(items[key]), ...lackedBy(key, list)]);

function save() {
  const stored = nonces();
  call("memory", JSON.stringify(items)).then(() => stored.forEach((nonce) => localStorage.removeItem(nonce)), console.warn);
}

/** @type {(key: string, list: Cancel[]) => void} */
function keepUntilStored(key, list) {
  const nonce = UNSTORED + crypto.randomUUID();
  count(nonce);
  try {
    localStorage.setItem(nonce, JSON.stringify([key, list]));
  } catch (error) {
    // The wallet may still have room.
    console.warn(error);
  }
}

/** @param {string | null} saved */
export function recall(saved) {
  items = JSON.parse(saved ?? "{}");
  // Release 0.6.0 kept all that was unstored in the tab.
  for (const [key, text] of Object.entries(JSON.parse(sessionStorage.unsaved ?? "{}"))) {
    if (key.startsWith(CANCELS)) change(key, unionWith(key, listIn(text)));
  }
  delete sessionStorage.unsaved;
  const unstored = Object.entries(localStorage).filter(([nonce]) => nonce.startsWith(UNSTORED));
  for (const [nonce, text] of unstored.filter(([nonce]) => !nonces().includes(nonce))) {
    const [key, list] = JSON.parse(text);
    items[key] = unionWith(key, list);
    count(nonce);
  }
  if (unstored.length) save();
}

/**
 * The Worker takes calls in order, so this is on disk before the call that it is about.
 * @param {string} key
 * @param {string} [value]
 */
function change(key, value) {
  if (items[key] === value) return;
  const fresh = key.startsWith(CANCELS) ? lackedBy(key, listIn(value)) : [];
  if (fresh.length) keepUntilStored(key, fresh);
  items[key] = value;
  save();
}

/** @type {import("../api.js").Host["memory"]} */
export const memory = { getItem: (key) => items[key] ?? null, setItem: change, removeItem: change };
