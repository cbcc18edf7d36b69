// Making, restoring, unlocking and removing the wallet.

import { call, get, lock } from "../api.js";
import { element, make, onSubmit, say } from "../elements.js";
import { showWallet } from "../page.js";
import { listWords, onCheckedSubmit, showDoor } from "./elements.js";
import { keepStorage } from "./install.js";
import { recall } from "./memory.js";

const CHECKED_WORDS = 3;

/** @type {(body: { action: string, words?: string, passphrase?: string }) => Promise<{ has_keys: boolean, words: string, was_damaged: boolean, memory: string | null }>} */
const ask = (body) => call("keys", JSON.stringify(body));

/**
 * A new wallet's, until it is saved.
 * @type {string[]}
 */
let words = [];

export async function showFirstDoor() {
  showDoor((await ask({ action: "look" })).has_keys ? "unlock" : "welcome");
}

/** @param {{ was_damaged: boolean, memory: string | null }} opened */
async function enter({ was_damaged, memory }) {
  recall(memory);
  const { address } = await get("address");
  listWords("words", (words = []));
  showDoor(null);
  const damage = "This device's records were damaged, and are being rebuilt from the network. No money is lost. A payment that was waiting may be gone: look in the history before you send it again.";
  say("notice", was_damaged ? damage : "");
  showWallet({ address, access: "full", watch_only: false });
  keepStorage();
}

function askForWords() {
  // One from each part of the list, so that a skipped word shows.
  const part = words.length / CHECKED_WORDS;
  const labels = Array.from({ length: CHECKED_WORDS }, (_, index) => {
    const number = index * part + Math.floor(Math.random() * part) + 1;
    const label = make("label", "", `Word ${number}`);
    label.append(Object.assign(make("input", ""), { name: number, required: true, autocomplete: "off", autocapitalize: "none", spellcheck: false }));
    return label;
  });
  element("asked-words").replaceChildren(...labels);
  say("check-result", "");
  showDoor("check");
}

function askForPassphrase() {
  element("restoring").hidden = element("restoring").disabled = words.length > 0;
  showDoor("protect");
}

function askToErase() {
  element("wallet").classList.add("covered");
  showDoor("erase");
}

onSubmit("welcome", async () => {
  listWords("words", (words = (await ask({ action: "invent" })).words.split(" ")));
  showDoor("write");
});
onSubmit("write", askForWords);
onCheckedSubmit("check", () => {
  const wrong = [...element("asked-words").querySelectorAll("input")].find((it) => it.value.trim().toLowerCase() !== words[Number(it.name) - 1]);
  if (wrong) throw new Error(`That is not word ${wrong.name}. Show the words again, and correct your copy.`);
  askForPassphrase();
});
onCheckedSubmit("protect", async () => {
  const passphrase = element("new-passphrase").value;
  if (passphrase !== element("same-passphrase").value) throw new Error("The two passphrases differ.");
  await enter(await ask({ action: "save", words: words.join(" ") || element("typed-words").value, passphrase }));
});
onCheckedSubmit("unlock", async () => enter(await ask({ action: "unlock", passphrase: element("passphrase").value })));
onCheckedSubmit("reveal", async () => {
  listWords("revealed", (await ask({ action: "reveal", passphrase: element("reveal-passphrase").value })).words.split(" "));
  element("reveal").reset();
});
onCheckedSubmit("erase", async () => {
  if (element("erase-word").value.trim().toLowerCase() !== "remove") throw new Error("Type “remove”, or keep the wallet.");
  await ask({ action: "erase" });
  localStorage.clear();
  lock();
});

element("restore").addEventListener("click", () => {
  words = [];
  askForPassphrase();
});
element("reread").addEventListener("click", () => showDoor("write"));
element("start-over").addEventListener("click", () => showDoor("welcome"));
element("device").addEventListener("toggle", () => listWords("revealed", []));
element("forgot").addEventListener("click", askToErase);
element("remove").addEventListener("click", askToErase);
element("keep").addEventListener("click", () => {
  element("wallet").classList.remove("covered");
  showDoor(element("wallet").hidden ? "unlock" : null);
});
