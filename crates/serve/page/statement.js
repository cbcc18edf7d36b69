// Saving the history of a period as CSV, which only a server offers.

import { encode, host, sentence } from "./api.js";
import { element, make, onSubmit, say } from "./elements.js";

/** A history of millions of rows takes minutes. */
const PATIENCE_MS = 600_000;

let isSaving = false;

async function save() {
  const [from, to] = [element("first-day").value, element("last-day").value];
  const query = Object.fromEntries(Object.entries({ from, to }).filter(([, value]) => value));
  say("statement-result", "Reading the history…", "hint");
  try {
    const { isOk, json: text, isComplete, why } = await host.call(`history.csv?${encode(query)}`, undefined, AbortSignal.timeout(PATIENCE_MS));
    if (!isOk) return say("statement-result", sentence(JSON.parse(text).message));
    const href = URL.createObjectURL(new Blob([text], { type: "text/csv" }));
    Object.assign(make("a", ""), { href, download: `${["history", from, to, !isComplete && "incomplete"].filter(Boolean).join("_")}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(href), PATIENCE_MS);
    if (!isComplete) say("statement-result", `Saved, but payments may be missing, and the balances wrong. ${sentence(why ?? "the wallet is not up to date")}`);
    else say("statement-result", "Saved.", "done");
  } catch {
    say("statement-result", "The wallet cannot be reached.");
  }
}

/** @param {import("./api.js").Wallet} wallet */
export function offerStatement({ access }) {
  element("statement").hidden = !["full", "limited", "read"].includes(access);
  const start = new Date(new Date().setUTCHours(0, 0, 0, 0));
  const time = start.toLocaleTimeString([], { timeStyle: "short" });
  element("day-start").textContent = start.getTimezoneOffset() ? `The history shows your own time, in which a day of UTC now begins at ${time}.` : "";
}

onSubmit("statement", async () => {
  if (isSaving) return;
  isSaving = true;
  await save();
  isSaving = false;
});
