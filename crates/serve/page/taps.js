// The one rule for every button that pays, cancels or deletes.
//
// Taps at one spot are a run, however slow. A run works only the button that its first tap met, and only while that
// means what it meant then. So nothing acts that the page has since moved under the finger, or filled with other data.
// A run ends when the person does anything else: taps elsewhere, moves the mouse away, scrolls or types.

import { element } from "./elements.js";

/** How far a finger strays between two taps. */
export const STRAY_PX = 32;
/** A phone gives a tap to a button that it has just missed. */
const MISS_PX = 8;
const MOVED = "The page changed under your finger, so that tap did nothing. Scroll or tap elsewhere, and then try again.";

/** @type {WeakMap<Element, () => string>} */
const meanings = new WeakMap();
/**
 * The last tap's spot, and what the buttons meant that the first one met.
 * @type {{ x: number, y: number, met: (string | undefined)[] } | null}
 */
let run = null;

/** @param {MouseEvent} event */
const isInRun = ({ clientX, clientY }) => run !== null && Math.hypot(clientX - run.x, clientY - run.y) <= STRAY_PX;

/** @type {(x: number, y: number) => string | undefined} */
function meaningAt(x, y) {
  const button = document.elementFromPoint(x, y)?.closest("button");
  return button ? meanings.get(button)?.() : undefined;
}

function endRun() {
  run = null;
  element("moved").textContent = "";
}

/** @param {PointerEvent} event */
function noteTap(event) {
  if (!isInRun(event)) endRun();
  const { clientX: x, clientY: y } = event;
  const around = [-MISS_PX, 0, MISS_PX];
  run = { x, y, met: run?.met ?? around.flatMap((right) => around.map((down) => meaningAt(x + right, y + down))) };
}

/**
 * @param {HTMLElement} button
 * @param {() => unknown[]} meaning What it does, and to what. A button that is drawn anew keeps its meaning.
 * @param {() => unknown} action
 */
export function onTap(button, meaning, action) {
  const means = () => JSON.stringify(meaning());
  meanings.set(button, means);
  button.addEventListener("click", (event) => {
    if (event.detail > 1) return;
    // A key or a screen reader has no spot, and works the button that has the focus.
    if (event.detail === 0 || !isInRun(event) || run?.met.includes(means())) action();
    else element("moved").textContent = MOVED;
  });
}

const EARLY = { capture: true, passive: true };
addEventListener("pointerdown", noteTap, EARLY);
addEventListener("pointermove", (event) => run && !event.buttons && !isInRun(event) && endRun(), EARLY);
// A finger that begins to scroll is cancelled. The page's own jumps cause none of these.
for (const kind of ["pointercancel", "wheel"]) addEventListener(kind, endRun, EARLY);
// A phone's keyboard may end its word by itself, as a tap takes the focus away.
addEventListener("keydown", ({ key, isComposing }) => key !== "Unidentified" && !isComposing && endRun(), EARLY);
