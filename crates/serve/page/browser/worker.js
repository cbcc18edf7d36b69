// The wallet's thread. It gives the WebAssembly its files, sockets and timer, and decides nothing itself.

import { openFile } from "./files.js";
import init, { Engine, fileNames } from "./thistle_web.js";

/** @type {Map<number, WebSocket>} */
const sockets = new Map();
/** @type {Engine | null} */
let engine = null;
let timer = 0;
let isTurnDue = false;
/** Unlike a timer's, its messages are never delayed. They come after those that sockets have queued, which so share a turn. */
const turns = new MessageChannel();
/** A longer delay would overflow. */
const LONGEST_TIMER_MS = 2 ** 30;

/** @param {import("./engine.js").News} news */
const tell = (news) => postMessage(news);

/** @param {unknown} error */
function stop(error) {
  // After a panic its memory may be half changed.
  engine = null;
  tell({ type: "stopped", reason: error instanceof Error ? error.message : String(error) });
}

/** @param {(engine: Engine) => void} work */
function run(work) {
  try {
    if (engine) work(engine);
  } catch (error) {
    stop(error);
  }
}

function askForTurn() {
  if (!isTurnDue) turns.port2.postMessage(null);
  isTurnDue = true;
}

/** @param {Engine} engine */
function turn(engine) {
  isTurnDue = false;
  clearTimeout(timer);
  const waitMs = engine.turn();
  if (waitMs === 0) askForTurn();
  else if (waitMs) timer = setTimeout(askForTurn, Math.min(Math.ceil(waitMs), LONGEST_TIMER_MS));
}

/** @param {(engine: Engine) => void} work */
function feed(work) {
  run(work);
  askForTurn();
}

/** @type {import("./thistle_web.js").Owner} */
const owner = {
  dial(number, url) {
    const onclose = () => feed((it) => it.closed(number));
    const onmessage = (/** @type {MessageEvent} */ { data }) =>
      data instanceof ArrayBuffer && feed((it) => it.receive(number, new Uint8Array(data)));
    try {
      sockets.set(number, Object.assign(new WebSocket(url), { binaryType: "arraybuffer", onmessage, onclose }));
    } catch {
      // Such as ws:// from a secure page.
      setTimeout(onclose);
    }
  },
  hangUp(number) {
    sockets.get(number)?.close();
    sockets.delete(number);
  },
  send(number, message) {
    const socket = sockets.get(number);
    if (socket?.readyState === WebSocket.OPEN) socket.send(message);
  },
  unsentBytes: (number) => sockets.get(number)?.bufferedAmount ?? 0,
  answer: (call, isOk, json) => tell({ type: "answer", call, isOk, json }),
};

async function start() {
  const [network] = await Promise.all([fetch("../network.toml").then((it) => it.text()), init()]);
  engine = new Engine(network, await Promise.all(fileNames(network).map(openFile)), owner);
  tell({ type: "ready" });
}

turns.port1.onmessage = () => run(turn);
self.onmessage = ({ data: { call, path, body } }) => feed((it) => it.ask(call, path, body));
start().catch(stop);
