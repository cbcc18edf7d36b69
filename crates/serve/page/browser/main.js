// The page of the static bundle: the wallet runs in a Worker of this tab, and a passphrase unlocks it.

import { get, lock, setHost, takeLockReason } from "../api.js";
import { element, failure, onSubmit, say } from "../elements.js";
import { showDoor } from "./elements.js";
import { callEngine, startEngine } from "./engine.js";
import { keepBundle, updateIfReloaded } from "./install.js";
import { showFirstDoor } from "./keys.js";
import { memory } from "./memory.js";
import "./scanner.js";

/** So long out of sight, it lets go of its keys and its gateway. */
const HIDDEN_MS = 5 * 60_000;
/** A reload waits for its own last page, but not for this long. */
const ELSEWHERE_MS = 500;

setHost({
  call: callEngine,
  memory,
  isRemote: false,
  quietS: 10,
  ifClosed: "Keep the wallet open. Otherwise it goes on when you next unlock it.",
  ifLocked: "A payment had not ended. It stands still until you unlock the wallet.",
});

/** Ends once this is the one tab that has the wallet. */
async function awaitTurn() {
  const tabs = new BroadcastChannel("thistle");
  onSubmit("elsewhere", () => tabs.postMessage("yield"));
  const timer = setTimeout(() => showDoor("elsewhere"), ELSEWHERE_MS);
  await new Promise((resolve, reject) => navigator.locks.request("thistle", () => new Promise(() => resolve(null))).catch(reject));
  clearTimeout(timer);
  showDoor(null);
  tabs.onmessage = ({ data }) => data === "yield" && lock();
}

function lockWhenLeft() {
  let [hiddenAt, timer] = [Date.now(), 0];
  const lockIfDue = async () => {
    if (element("wallet").hidden || Date.now() - hiddenAt < HIDDEN_MS) return;
    // A payment that waits gets its chance for as long as nobody looks.
    if (!document.hidden || !(await get("payments")).count) lock();
  };
  document.addEventListener("visibilitychange", () => {
    clearInterval(timer);
    if (document.hidden) [hiddenAt, timer] = [Date.now(), setInterval(lockIfDue, HIDDEN_MS / 10)];
    // A phone stops the timers of a page that is hidden.
    else lockIfDue();
  });
}

async function start() {
  if (top !== self) throw new Error("It does not run inside another page.");
  if (!isSecureContext) throw new Error("It needs an https:// address, or localhost.");
  if (!navigator.storage?.getDirectory || !navigator.locks) throw new Error("This browser is too old, or this window is private.");
  // Without a service worker it still runs, while its site can be reached.
  const kept = keepBundle().catch(console.warn);
  await awaitTurn();
  say("notice", "Starting…", "hint");
  await updateIfReloaded(kept);
  await startEngine();
  await showFirstDoor();
  say("notice", takeLockReason());
  lockWhenLeft();
}

start().catch((error) => say("notice", `The wallet cannot start. ${failure(error).message}`));
