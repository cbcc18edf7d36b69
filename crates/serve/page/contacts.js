// The wallet's names for other people's addresses, which all its copies share.

import { call, get } from "./api.js";
import { element, failure, make, onFirstClick, onSubmit, say } from "./elements.js";

/**
 * The first name of each address.
 * @type {Map<string, string>}
 */
let names = new Map();
let mayChange = false;

/**
 * Says who was paid, now and whenever the contacts change.
 * @param {HTMLElement} label
 * @param {string} address
 */
export function namePayee(label, address) {
  label.dataset.to = address;
  const name = names.get(address);
  label.replaceChildren("to ", ...(name ? [make("bdi", "", name), ", "] : []), `${address.slice(0, 16)}…${address.slice(-8)}`);
  return label;
}

/**
 * @param {string} text
 * @param {() => Promise<unknown>} action
 */
function button(text, action) {
  const made = Object.assign(make("button", "quiet", text), { type: "button" });
  onFirstClick(made, () => attempt(action));
  return made;
}

/** @param {() => Promise<unknown>} action */
async function attempt(action) {
  say("contact-result", "");
  await action().catch((error) => say("contact-result", failure(error).message));
}

/** @param {import("./api.js").Contact} contact */
function row({ name, address }) {
  const made = make("div", "contact");
  made.append(make("bdi", "name", name), make("span", "hint", `${address.slice(0, 16)}…${address.slice(-8)}`));
  if (!element("send").hidden) made.append(button("Pay", () => choose(name)));
  if (mayChange) made.append(button("Remove", () => call("contacts/remove", JSON.stringify({ name })).then(load)));
  return made;
}

async function load() {
  const list = await get("contacts");
  names = new Map([...list.contacts].reverse().map(({ name, address }) => [address, name]));
  element("contact-list").replaceChildren(...list.contacts.map(row));
  element("contacts").hidden = !mayChange && !list.contacts.length;
  for (const label of document.querySelectorAll("[data-to]")) {
    if (label instanceof HTMLElement) namePayee(label, label.dataset.to ?? "");
  }
  return list;
}

/**
 * Another copy may have given the name another address since the list was shown.
 * @param {string} name
 */
async function choose(name) {
  const { contacts, complete } = await load();
  const contact = contacts.find((it) => it.name === name);
  if (!complete) throw new Error("The wallet cannot confirm that nobody has changed this contact. Try again, or paste the address.");
  if (!contact) throw new Error("That contact has been removed.");
  if (element("payment").disabled) throw new Error("Another payment is being sent.");
  element("to").value = contact.address;
  element("to").dispatchEvent(new Event("input", { bubbles: true }));
  element("amount").focus();
}

async function add() {
  const [name, address] = [element("contact-name").value, element("contact-address").value.trim()];
  const request = await get("request", { text: address });
  await call("contacts", JSON.stringify({ name, address: request.address }));
  element("contacts").reset();
  await load();
}

/** @param {import("./api.js").Wallet} wallet */
export function showContacts({ access, watch_only }) {
  mayChange = access === "full" && !watch_only;
  element("new-contact").hidden = element("contacts").hidden = !mayChange;
  if (["full", "limited", "read"].includes(access)) attempt(load);
}

onSubmit("contacts", () => attempt(add));
