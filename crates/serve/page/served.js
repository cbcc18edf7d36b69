// The page of `thistle wallet serve`: the wallet is behind HTTP, and a token unlocks it.

import { get, isLocked, lock, pause, setHost, takeLockReason } from "./api.js";
import { hasCancels } from "./cancels.js";
import { element, failure, onSubmit, say } from "./elements.js";
import { RETRY_MS, showWallet } from "./page.js";
import { offerStatement } from "./statement.js";

const NO_TOKEN = "That is not one of this wallet's tokens.";

/** @type {string} */
let token = sessionStorage.token ?? "";

setHost({
  async call(path, body, signal) {
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    // A browser's cache would make equal questions wait for each other, even those of other tabs.
    const response = await fetch(`v1/${path}`, { method: body ? "POST" : "GET", headers, body, signal, cache: "no-store" });
    const [isComplete, why] = [response.headers.get("thistle-complete") === "true", response.headers.get("thistle-why")];
    return { isOk: response.ok, json: await response.text(), isComplete, why };
  },
  memory: sessionStorage,
  isRemote: true,
  // The balance also changes without an event, as change comes back.
  quietS: 1,
  ifClosed: "You can close this page.",
});

/** @param {import("./api.js").Status} status */
function show(status) {
  offerStatement(status);
  showWallet(status);
}

async function unlock() {
  token = element("token").value.trim();
  // No header can carry these, so the request would fail as in an outage.
  if (/[^ -~]/.test(token)) return say("unlock-result", `${NO_TOKEN} Leave out any quotation marks.`);
  try {
    const status = await get("status");
    if (element("unlock").hidden) return;
    sessionStorage.token = token;
    element("unlock").reset();
    element("unlock").hidden = true;
    show(status);
  } catch (error) {
    const { code, message } = failure(error);
    say("unlock-result", code === "unauthorized" ? NO_TOKEN : message);
  }
}

/** The tab was unlocked before its reload, so it asks for no token, however long the wallet takes. */
async function resume() {
  say("connection", "Opening the wallet…", "hint");
  for (;;) {
    const status = await get("status").catch(failure);
    if (!(status instanceof Error)) return show(status);
    if (status.code === "unauthorized") return lock("The token was replaced, or another wallet is served here now.");
    say("connection", `${status.message} Trying again…`);
    element("lock").hidden = false;
    await pause(RETRY_MS);
  }
}

// The page comes from the server, so a reload while that is down ends the repeats.
addEventListener("beforeunload", (event) => {
  if (hasCancels() && !isLocked) event.preventDefault();
});
onSubmit("unlock", unlock);
say("unlock-result", takeLockReason());
if (token) resume();
else element("unlock").hidden = false;
