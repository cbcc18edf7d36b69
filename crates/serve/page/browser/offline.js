// The service worker. It keeps one whole bundle, so that the wallet starts offline and never from a mix of two.

/**
 * @typedef {Event & { waitUntil(work: Promise<unknown>): void, respondWith(response: Promise<Response>): void, request: Request }} WorkerEvent
 * @typedef {{ addEventListener(type: string, listener: (event: WorkerEvent) => void): void, skipWaiting(): void }} Scope
 */

// The bundler fills in these two.
/** @type {Record<string, string>} */
const HASHES = {/* hashes */};
const CACHE = "thistle-{version}";

const scope = /** @type {Scope} */ (/** @type {unknown} */ (self));

async function download() {
  // Many hosts redirect the page's own name to its folder.
  const request = (/** @type {string[]} */ [name, integrity]) => new Request(name === "index.html" ? "./" : name, { integrity, cache: "no-cache" });
  await (await caches.open(CACHE)).addAll(Object.entries(HASHES).map(request));
}

async function dropOthers() {
  const others = (await caches.keys()).filter((name) => name.startsWith("thistle-") && name !== CACHE);
  await Promise.all(others.map((name) => caches.delete(name)));
}

/** @param {Request} request */
const find = async (request) =>
  (await caches.match(request.url.replace(/\/index\.html\b/, "/"), { cacheName: CACHE, ignoreSearch: true, ignoreVary: true })) ?? fetch(request);

scope.addEventListener("install", (event) => event.waitUntil(download()));
scope.addEventListener("activate", (event) => event.waitUntil(dropOthers()));
scope.addEventListener("fetch", (event) => event.respondWith(find(event.request)));
scope.addEventListener("message", () => scope.skipWaiting());
