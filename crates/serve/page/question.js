// The button that answers the send form's questions. It does not come under the finger, where a tap would be ignored.
//
// Answers, banners, links and a phone's keyboard all move the page up and down, and nothing moves it sideways.
// So the button keeps out of the column in which the last tap fell.

import { element } from "./elements.js";
import { STRAY_PX } from "./taps.js";

let tapX = -Infinity;

function keepAside() {
  const button = element("twice");
  const isNear = (/** @type {DOMRect} */ { left, right }) => left - STRAY_PX < tapX && tapX < right + STRAY_PX;
  if (button.hidden || !isNear(button.getBoundingClientRect())) return;
  button.style.marginInline = "";
  const { left, right, width } = button.getBoundingClientRect();
  const share = (/** @type {number} */ px) => `${(100 * (px + STRAY_PX)) / width}%`;
  button.style.marginInline = tapX - left < width / 2 ? `${share(tapX - left)} 0` : `0 ${share(right - tapX)}`;
}

/** @param {string} label */
export function offerAnswer(label = "Pay it a second time") {
  Object.assign(element("twice"), { textContent: label, hidden: false });
  keepAside();
}

export const withdrawAnswer = () => void (element("twice").hidden = true);

// A disabled button gets no click, but the pointer's own events.
addEventListener("pointerup", ({ clientX, target }) => {
  tapX = clientX;
  if (target !== element("twice")) keepAside();
}, { capture: true });
