// Reads the camera's pictures. They come from strangers, so this Worker has its own memory, with no keys in it.

import init, { scan } from "./thistle_web.js";

const ready = init();

self.onmessage = ({ data: { width, buffer } }) => ready.then(() => postMessage(scan(width, new Uint8Array(buffer)))).catch(reportError);
