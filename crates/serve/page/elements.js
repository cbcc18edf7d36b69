// The elements of index.html. Text from the network goes in through textContent alone.

/**
 * @typedef {"connection" | "locking" | "untold" | "unlock-result" | "receive-result" | "send-result" | "waiting" | "order-result" | "history-note" | "statement-result" | "contact-result" | "contact-note" | "interrupted" | "moved"} MessageId
 * @typedef {"unlock" | "receive" | "send" | "find" | "statement" | "contacts"} FormId
 * @typedef {Record<MessageId | "wallet" | "jumps" | "balance" | "spendable" | "unit" | "balance-note" | "orders" | "refused" | "history" | "contact-list" | "new-contact" | "chosen" | "day-start", HTMLElement>
 *   & Record<FormId, HTMLFormElement>
 *   & Record<"token" | "ask-amount" | "ask-memo" | "amount" | "memo" | "search" | "first-day" | "last-day" | "contact-name" | "contact-address", HTMLInputElement>
 *   & Record<"request" | "to", HTMLTextAreaElement>
 *   & Record<"lock" | "pay" | "twice" | "give-up" | "copy" | "older" | "unfold" | "check-coins", HTMLButtonElement>
 *   & { qr: HTMLImageElement, payment: HTMLFieldSetElement }
 *   & import("./browser/elements.js").Elements} Elements
 */

/**
 * @template {keyof Elements} Id
 * @param {Id} id
 */
export const element = (id) => /** @type {Elements[Id]} */ (document.getElementById(id));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 */
export const make = (tag, className, textContent = "") =>
  Object.assign(document.createElement(tag), { className, textContent });

/**
 * @param {keyof Elements} id
 * @param {string} text
 * @param {"error" | "hint" | "done"} style
 */
export function say(id, text, style = "error") {
  // A screen reader speaks each change.
  if (element(id).textContent !== text) element(id).textContent = text;
  element(id).className = style;
}

/**
 * @param {keyof Elements} id
 * @param {() => unknown} action
 */
export function onSubmit(id, action) {
  element(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

/** @param {unknown} error */
export const failure = (error) => /** @type {import("./api.js").Failure} */ (error);
