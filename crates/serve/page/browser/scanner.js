// Fills the send form from the camera.

import { element, say } from "../elements.js";

/** Enough for a request's code that fills a third of the picture. */
const MOST_PIXELS_ACROSS = 960;
const FRAME_GAP_MS = 100;

/** @type {AbortController | null} */
let scanning = null;

/**
 * The text in the camera's present picture, if it has a code.
 * @param {Worker} reader
 * @returns {Promise<string | undefined>}
 */
function readFrame(reader) {
  const { videoWidth, videoHeight } = element("camera");
  const scale = Math.min(1, MOST_PIXELS_ACROSS / Math.max(videoWidth, videoHeight));
  const [width, height] = [videoWidth, videoHeight].map((it) => Math.max(1, Math.round(it * scale)));
  const canvas = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true }));
  canvas.drawImage(element("camera"), 0, 0, width, height);
  const { buffer } = canvas.getImageData(0, 0, width, height).data;
  return new Promise((resolve, reject) => {
    Object.assign(reader, { onmessage: (/** @type {MessageEvent} */ { data }) => resolve(data), onerror: reject });
    reader.postMessage({ width, buffer }, [buffer]);
  });
}

/** @param {AbortSignal} signal */
async function scan(signal) {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment", width: 1280 } });
  const reader = new Worker(new URL("reader.js", import.meta.url), { type: "module" });
  const release = () => {
    stream.getTracks().forEach((track) => track.stop());
    reader.terminate();
  };
  if (signal.aborted) return release();
  signal.addEventListener("abort", release);
  await Object.assign(element("camera"), { srcObject: stream, hidden: false }).play();
  while (!signal.aborted && !element("payment").disabled) {
    const text = await readFrame(reader);
    if (text && !element("payment").disabled) {
      element("to").value = text;
      return element("to").dispatchEvent(new InputEvent("input", { bubbles: true, inputType: "insertFromPaste" }));
    }
    await new Promise((resolve) => setTimeout(resolve, FRAME_GAP_MS));
  }
}

function stop() {
  scanning?.abort();
  scanning = null;
  element("camera").hidden = true;
  element("scan").textContent = "Scan a QR code";
}

async function start() {
  const { signal } = (scanning = new AbortController());
  element("scan").textContent = "Stop scanning";
  try {
    await scan(signal);
  } catch {
    if (!signal.aborted) say("send-result", "The camera cannot be used. Allow it in this site's settings, or paste the request.");
  }
  if (!signal.aborted) stop();
}

element("scan").addEventListener("click", () => (scanning ? stop() : start()));
// A code that came into view later would replace the payee that was typed.
element("to").addEventListener("input", stop);
element("pay").addEventListener("click", stop);
document.addEventListener("visibilitychange", stop);
