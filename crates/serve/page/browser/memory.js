// What the page has left in doubt, kept by the wallet for the next tab. After a crash localStorage would be seconds old.

import { call } from "../api.js";

/** @type {Record<string, string | undefined>} */
let items = {};

/** @param {string | null} saved */
export function recall(saved) {
  items = JSON.parse(sessionStorage.unsaved ?? saved ?? "{}");
  if (sessionStorage.unsaved) save();
}

/** A full disk can stop the wallet and reload the page, so the tab keeps a copy until the wallet has one. */
function save() {
  const text = JSON.stringify(items);
  // If the disk fails, the wallet takes no payment until it has stored this.
  call("memory", text).then(() => sessionStorage.unsaved === text && delete sessionStorage.unsaved, console.warn);
  sessionStorage.unsaved = text;
}

/** What the wallet has yet to store. This tab keeps it too, since the one that takes over may be closed while locked. */
export const getUnsaved = () => sessionStorage.getItem("unsaved");

/** @param {string} text What the last tab passed on. */
export const keepUnsaved = (text) => sessionStorage.setItem("unsaved", text);

/**
 * The Worker takes calls in order, so this is on disk before the call that it is about.
 * @param {string} key
 * @param {string} [value]
 */
function change(key, value) {
  if (items[key] === value) return;
  items[key] = value;
  save();
}

/** @type {import("../api.js").Host["memory"]} */
export const memory = { getItem: (key) => items[key] ?? null, setItem: change, removeItem: change };
