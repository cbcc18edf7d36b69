// Staying on the device: installation, updates, and storage that the browser does not clear.

import { lock } from "../api.js";
import { element, say } from "../elements.js";

export async function keepStorage() {
  const words = "Your 24 words are the only backup.";
  say("storage-note", `This browser may clear the wallet when space is short, or after a week without a visit. Adding it to the home screen helps. ${words}`, "hint");
  if (await navigator.storage.persist?.()) say("storage-note", `This browser keeps the wallet until you clear this site's data. ${words}`, "hint");
}

/** Has the bundle start without a connection. A new one waits for a click, or for the wallet's last tab to close. */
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

addEventListener("beforeinstallprompt", (offer) => {
  element("install").hidden = false;
  element("install").onclick = () => {
    element("install").hidden = true;
    /** @type {Event & { prompt(): void }} */ (offer).prompt();
  };
});
addEventListener("appinstalled", keepStorage);
