// Staying on the device: installation, updates, and storage that the browser does not clear.

import { lock } from "../api.js";
import { element, say } from "../elements.js";

/** How long a reload waits for the site to say whether it has a new version, and then for that version. */
const CHECK_MS = 3000;
const DOWNLOAD_MS = 30_000;

/** @type {(ms: number) => Promise<undefined>} */
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export async function keepStorage() {
  const words = "Your 24 words are the only backup.";
  const home = "It is safer on the home screen, where an iPhone starts it empty: restore it there from its words.";
  say("storage-note", `This browser may clear the wallet when space is short, after a week without a visit, or as a private window closes. ${home} ${words}`, "hint");
  if (await navigator.storage.persist?.()) say("storage-note", `This browser keeps the wallet until you clear this site's data. ${words}`, "hint");
}

/** Has the bundle start without a connection. A new one waits for a click, a reload, or the wallet's last tab to close. */
export async function keepBundle() {
  const workers = navigator.serviceWorker;
  const registration = await workers.register("offline.js");
  const offer = () => (element("update").hidden = !registration.waiting || !workers.controller);
  const watch = () => registration.installing?.addEventListener("statechange", offer);
  registration.addEventListener("updatefound", watch);
  watch();
  offer();
  element("update").addEventListener("click", () => registration.waiting?.postMessage("take over"));
  workers.addEventListener("controllerchange", () => lock());
}

/**
 * After a reload, starts the site's new version if it has one. That ends this page.
 * @param {Promise<unknown>} kept What `keepBundle` has returned.
 */
export async function updateIfReloaded(kept) {
  const [visit] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  if (visit?.type !== "reload" || !navigator.serviceWorker?.controller) return;
  const registration = await navigator.serviceWorker.ready;
  // The site may be down.
  await Promise.race([kept.then(() => registration.update()).catch(console.warn), sleep(CHECK_MS)]);
  const next = registration.installing ?? registration.waiting;
  if (!next) return;
  say("notice", "Updating…", "hint");
  const failed = new Promise((resolve) => {
    const advance = () => (next.state === "redundant" ? resolve(null) : next.state === "installed" && next.postMessage("take over"));
    next.onstatechange = advance;
    advance();
  });
  await Promise.race([failed, sleep(DOWNLOAD_MS)]);
  next.onstatechange = null;
}

addEventListener("beforeinstallprompt", (offer) => {
  element("install").hidden = false;
  element("install").onclick = () => {
    element("install").hidden = true;
    /** @type {Event & { prompt(): void }} */ (offer).prompt();
  };
});
addEventListener("appinstalled", keepStorage);
