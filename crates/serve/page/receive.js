// The address or request to be paid at.

import { toUnits } from "./amounts.js";
import { get } from "./api.js";
import { element, failure, onSubmit, say } from "./elements.js";

let latestTurn = 0;

export async function showRequest() {
  const turn = ++latestTurn;
  let request = null;
  let problem = "";
  try {
    const amount = element("ask-amount").value;
    request = await get("address", { memo: element("ask-memo").value, ...(amount && { amount: toUnits(amount) }) });
  } catch (error) {
    problem = failure(error).message;
  }
  if (turn !== latestTurn) return;
  say("receive-result", problem);
  element("qr").style.visibility = request ? "visible" : "hidden";
  element("request").value = request?.uri.includes("?") ? request.uri : (request?.address ?? "");
  element("copy").disabled = !request;
  if (request) element("qr").src = `data:image/svg+xml,${encodeURIComponent(request.qr_svg)}`;
}

async function copy() {
  try {
    await navigator.clipboard.writeText(element("request").value);
    say("receive-result", "Copied.", "done");
  } catch {
    element("request").select();
    say("receive-result", "This browser lets only secure pages copy. The text is selected: copy it yourself.");
  }
}

onSubmit("receive", showRequest);
element("receive").addEventListener("input", showRequest);
element("copy").addEventListener("click", copy);
