// The wallet's names for other people's addresses, which all its copies share.

import { call, get } from "./api.js";
import { element, failure, make, onSubmit, say } from "./elements.js";
import { onTap } from "./taps.js";

/** @typedef {import("./api.js").Contact} Contact */

/** Each look asks the network. */
const LOOK_GAP_MS = 5000;
/** The wallet gives the network 2 seconds for each, which a slow link may miss. */
const MOST_LOOKS = 8;
const MOST_SHOWN_NAMES = 8;
const UNCONFIRMED = "The wallet has not confirmed this list yet. Contacts may be missing, or have changed.";

/** @type {Contact[]} */
let contacts = [];
let [mayRead, mayChange, isChanging] = [false, false, false];
let [lastTurn, shownTurn, nextLookMs] = [0, 0, 0];
/**
 * The one whose removal awaits an answer.
 * @type {Contact | null}
 */
let questioned = null;
/**
 * The one whose address was put in the send form, as it was shown.
 * @type {Contact | null}
 */
let chosen = null;

/** @param {string} address */
const shorten = (address) => `${address.slice(0, 16)}…${address.slice(-8)}`;

/** @type {(one: Contact, other: Contact | null) => boolean} */
const isSame = (one, other) => one.name === other?.name && one.address === other.address;

/**
 * Says who was paid, now and whenever the contacts change. Customers of one exchange share an address.
 * @param {HTMLElement} label
 * @param {string} address
 */
export function namePayee(label, address) {
  label.dataset.to = address;
  const names = contacts.filter((it) => it.address === address).map(({ name }) => name);
  const more = names.splice(MOST_SHOWN_NAMES).length;
  const parts = [...names, ...(more ? [`${more} more`] : [])].flatMap((name, at, all) => [make("bdi", "", name), at + 1 < all.length ? " / " : ", "]);
  label.replaceChildren("to ", ...parts, shorten(address));
  return label;
}

/** @type {(text: string, contact: Contact, action: (contact: Contact) => unknown) => HTMLElement} */
function button(text, contact, action) {
  const made = Object.assign(make("button", "quiet", text), { type: "button" });
  onTap(made, () => [text, contact], () => action(contact));
  return made;
}

/** @param {Contact} contact */
function row(contact) {
  const [made, who] = [make("div", "contact"), make("div", "who")];
  who.append(make("bdi", "name", contact.name), make("span", "hint", shorten(contact.address)));
  made.append(who);
  if (!element("send").hidden) made.append(button("Pay", contact, choose));
  if (mayChange) made.append(button("Remove", contact, question));
  if (isSame(contact, questioned)) {
    const asked = make("div", "question");
    asked.append(make("p", "", "Remove this contact from every copy of the wallet?"));
    asked.append(button("Yes, remove", contact, () => change(() => remove(contact))), button("Keep", contact, () => question(null)));
    made.append(asked);
  }
  return made;
}

const showRows = () => element("contact-list").replaceChildren(...contacts.map(row));

/** @param {Contact | null} contact */
function question(contact) {
  questioned = contact;
  showRows();
  /** @type {HTMLElement | null} */ (document.querySelector(".question > :last-child"))?.focus();
}

async function load() {
  const turn = ++lastTurn;
  const list = await get("contacts");
  if (turn < shownTurn) return list;
  shownTurn = turn;
  say("contact-note", list.complete ? "" : UNCONFIRMED, "hint");
  element("contacts").hidden = !mayChange && !list.contacts.length;
  if (JSON.stringify(list.contacts) === JSON.stringify(contacts)) return list;
  contacts = list.contacts;
  showRows();
  for (const label of document.querySelectorAll("[data-to]")) {
    if (label instanceof HTMLElement) namePayee(label, label.dataset.to ?? "");
  }
  return list;
}

/**
 * Looks for the changes of other tabs and copies.
 * @param {boolean} isWorthwhile In an outage a look learns nothing, and holds a connection.
 */
export async function followContacts(isWorthwhile) {
  if (!mayRead || performance.now() < nextLookMs || (shownTurn && (document.hidden || !isWorthwhile))) return;
  nextLookMs = Infinity;
  await load().catch(() => say("contact-note", UNCONFIRMED, "hint"));
  nextLookMs = performance.now() + LOOK_GAP_MS;
}

/** @param {Contact | null} contact */
function nameChosen(contact) {
  chosen = contact;
  element("chosen").replaceChildren(...(contact ? ["This is ", make("bdi", "", contact.name), `, ${shorten(contact.address)}`] : []));
}

/**
 * It waits for nothing, so the form does not change under somebody who has gone on to it.
 * @param {Contact} contact
 */
function choose(contact) {
  const isBusy = element("payment").disabled;
  say("contact-result", isBusy ? "Another payment is being sent." : "");
  if (isBusy) return element("contact-result").scrollIntoView({ block: "nearest" });
  element("to").value = contact.address;
  element("to").dispatchEvent(new Event("input", { bubbles: true }));
  nameChosen(contact);
  element("amount").focus();
}

/**
 * Fails unless the contact in the send form, if there is one, is still as it was shown.
 * @param {string} to
 */
export async function confirmChosen(to) {
  const meant = chosen;
  if (contacts.some(({ name }) => name.toLowerCase() === to.trim().toLowerCase())) throw new Error("That is a contact's name. Press Pay beside it, under Contacts.");
  if (meant?.address !== to) return;
  for (let looks = 0; looks < MOST_LOOKS; looks++) {
    const list = await load();
    if (!list.contacts.some((it) => isSame(it, meant))) throw new Error("This contact has been removed, or has another address now.");
    if (list.complete) return;
  }
  throw new Error("The wallet cannot confirm that nobody has changed this contact. Try again, or paste the address.");
}

/** @param {() => Promise<string>} work It gives what there is to say. */
async function change(work) {
  if (isChanging) return;
  isChanging = true;
  say("contact-result", "Saving…", "hint");
  const said = await work().catch((error) => failure(error).message);
  await load().catch(failure);
  isChanging = false;
  say("contact-result", said);
  if (said) element("contact-result").scrollIntoView({ block: "nearest" });
}

/** @param {Contact} contact */
async function remove({ name, address }) {
  question(null);
  const { changed } = await call("contacts/remove", JSON.stringify({ name, address }));
  return changed ? "" : "That contact was gone already, or has another address now. Nothing was removed.";
}

async function add() {
  const [name, text] = [element("contact-name").value, element("contact-address").value.trim()];
  const { address, amount, memo, expires_unix_ms } = await get("request", { text });
  if (memo || amount || expires_unix_ms) return "That request has a memo, an amount or a time limit, and a contact keeps only an address. Paste the request into Send each time.";
  await call("contacts", JSON.stringify({ name, address }));
  element("contacts").reset();
  return "";
}

/** @param {import("./api.js").Wallet} wallet */
export function showContacts({ access, watch_only }) {
  [mayRead, mayChange] = [["full", "limited", "read"].includes(access), access === "full" && !watch_only];
  element("new-contact").hidden = element("contacts").hidden = !mayChange;
  followContacts(true);
}

onSubmit("contacts", () => change(add));
element("to").addEventListener("input", () => nameChosen(null));
element("send").addEventListener("reset", () => nameChosen(null));
