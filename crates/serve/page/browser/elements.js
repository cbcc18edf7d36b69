// The elements of parts.html.

import { element, failure, make, onSubmit, say } from "../elements.js";

/**
 * @typedef {"elsewhere" | "welcome" | "write" | "check" | "protect" | "unlock" | "erase"} DoorId
 * @typedef {"check" | "protect" | "unlock" | "erase" | "reveal"} CheckedFormId
 * @typedef {Record<`${CheckedFormId}-result` | "notice" | "storage-note" | "words" | "revealed", HTMLElement>
 *   & Record<DoorId | "reveal", HTMLFormElement>
 *   & Record<"new-passphrase" | "same-passphrase" | "passphrase" | "reveal-passphrase" | "erase-word", HTMLInputElement>
 *   & Record<"update" | "restore" | "reread" | "start-over" | "forgot" | "keep" | "scan" | "install" | "remove", HTMLButtonElement>
 *   & Record<"asked-words" | "restoring", HTMLFieldSetElement>
 *   & { "typed-words": HTMLTextAreaElement, camera: HTMLVideoElement, device: HTMLDetailsElement }} Elements
 */

/**
 * Shows one of the screens that stand before the wallet, or none.
 * @param {DoorId | null} id
 */
export function showDoor(id) {
  for (const door of document.querySelectorAll("form")) {
    if (!door.classList.contains("door")) continue;
    door.hidden = door.id !== id;
    door.reset();
  }
  scrollTo(0, 0);
  if (id) /** @type {HTMLElement | null} */ (element(id).querySelector("textarea:enabled, input"))?.focus();
}

/**
 * Runs a form's action, one at a time, and says beneath it what went wrong.
 * @param {CheckedFormId} id
 * @param {() => unknown} action
 */
export function onCheckedSubmit(id, action) {
  let isBusy = false;
  onSubmit(id, async () => {
    if (isBusy) return;
    isBusy = true;
    say(`${id}-result`, "One moment…", "hint");
    try {
      await action();
      say(`${id}-result`, "");
    } catch (error) {
      say(`${id}-result`, failure(error).message);
      element(`${id}-result`).scrollIntoView({ block: "nearest" });
    }
    isBusy = false;
  });
}

/**
 * @param {"words" | "revealed"} id
 * @param {string[]} words
 */
export const listWords = (id, words) => element(id).replaceChildren(...words.map((word) => make("li", "", word)));
