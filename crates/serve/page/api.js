// The public API, which is all that the page uses, whether a server or a Worker answers it.

/**
 * What the page reads of the API's answers, by path.
 * @typedef {{ access: "full" | "limited" | "read" | "receive", address: string, watch_only: boolean }} Wallet
 * @typedef {Wallet & { run: string, last_event: number, complete: boolean, trouble?: string | null }} Status
 * @typedef {{ spendable: bigint, pending: bigint, frozen: bigint, complete: boolean, has_stalled_records: boolean, coins_checked_unix_ms?: number }} Balance
 * @typedef {{ unix_ms: number, memo: string, amount: bigint, to?: string | null }} Transfer
 * @typedef {Transfer & { type: "received" | "matched" | "sent" | "named" | "lost", key: string, payment_id?: string | null, completes_invoice?: boolean }} WalletEvent
 * @typedef {Transfer & { id: string, recipients: number, reason: string }} Terms
 * @typedef {Terms & { waiting: string, sent?: boolean }} Order
 * @typedef {Terms & { refusal: string | null }} RefusedOrder
 * @typedef {{ address: string, amount: bigint | null, memo: string, expires_unix_ms: number | null, payment_id: string | null }} PaymentRequest
 * @typedef {{ amount: bigint, repeated: boolean }} Receipt
 * @typedef {{ name: string, address: string }} Contact
 * @typedef {{
 *   contacts: { contacts: Contact[], complete: boolean },
 *   status: Status,
 *   balance: Balance,
 *   address: { address: string, uri: string, qr_svg: string },
 *   request: PaymentRequest,
 *   payments: { orders: Order[], count: number, refused: RefusedOrder[] },
 *   twins: { waiting: string[], sent: string[], complete: boolean },
 *   events: unknown,
 *   history: { events: WalletEvent[], next: number | null },
 * }} Answers
 */

/** @typedef {{ id: string, after_refusal?: string }} Follower A request, and the refusal that it follows. */
/** @typedef {Error & { code?: string, refusal?: string, twins?: string[] }} Failure It has a code only if the wallet itself answered. */

/**
 * @typedef {{ isOk: boolean, json: string, isComplete?: boolean, why?: string | null }} Answer
 * @typedef {object} Host Where the wallet runs.
 * @property {(path: string, body: string | undefined, signal: AbortSignal) => Promise<Answer>} call
 * @property {Pick<Storage, "getItem" | "setItem" | "removeItem">} memory Keeps the payment and the cancels whose outcomes are unknown.
 * @property {boolean} isRemote A cancel cannot reach it while it is down, so it must not go on with the page's orders after a restart.
 * @property {number} quietS How long to wait for an event before looking again, while all is well.
 * @property {string} ifClosed What closing the page does to a payment that waits.
 * @property {string} [ifLocked] What Lock has done to one, if anything.
 */

/** @type {Host} */
export let host;

/** @param {Host} chosen */
export const setHost = (chosen) => void (host = chosen);

const AMOUNT_FIELDS = new Set(["amount", "spendable", "pending", "frozen"]);
// A server that is frozen, or a path that drops packets, never closes the connection.
const QUESTION_MS = 10_000;
const ORDER_MS = 35_000;
/** The reason for which a request is aborted after that time. */
export const TIMED_OUT = "timed out";

/** @type {(key: string, value: number | null, context?: { source?: string }) => bigint | number | null} */
const exact = (key, value, context) => (AMOUNT_FIELDS.has(key) && value !== null ? BigInt(context?.source ?? value) : value);

/**
 * The API speaks to programs, of ids and fields. The form has neither.
 * @type {[RegExp, string][]}
 */
const REWORDINGS = [
  [/\. To ask again.*/, ""],
  [/^this id was cancelled.*/, "this payment was cancelled or refused. Nothing was paid"],
  [/^this id was refused before, and at that time/, "this payment was refused"],
  [/^this id already paid.*/, "this was paid before, with other details. Nothing more was paid"],
  [/This request paid nothing/, "Nothing was paid"],
  [/ in `to`/, ""],
  [/^a memo is at most \d+ bytes/, "the memo is too long"],
  [/^a contact's name is 1 to (\d+) bytes, /, "a name has up to $1 Latin letters or fewer of other scripts, "],
  [/, and in a shell .*/, ""],
  [/`|\.$/g, ""],
];

/** @param {string} message One of the wallet's. */
export function sentence(message) {
  const text = REWORDINGS.reduce((text, [pattern, words]) => text.replace(pattern, words), message);
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}

/** @param {number} ms */
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export let isLocked = false;

/**
 * Forgets the token or the keys, and everything on the screen.
 * @param {string} reason What the unlock form then says.
 */
export function lock(reason = "") {
  isLocked = true;
  delete sessionStorage.token;
  if (reason) sessionStorage.lockReason = reason;
  location.reload();
}

/** @returns {string} */
export function takeLockReason() {
  const reason = sessionStorage.lockReason ?? "";
  delete sessionStorage.lockReason;
  return reason;
}

/**
 * @param {string} path
 * @param {string} [body] Makes it a POST.
 * @param {AbortController} request Ends the wait for an answer.
 */
export async function call(path, body, request = new AbortController()) {
  setTimeout(() => request.abort(TIMED_OUT), body ? ORDER_MS : QUESTION_MS);
  let answer, result;
  try {
    answer = await host.call(path, body, request.signal);
    result = JSON.parse(answer.json, exact);
  } catch {
    // A proxy's own error page ends up here too.
  }
  if (answer?.isOk && result) return result;
  // A request that went astray says nothing about money.
  if (typeof result?.code !== "string" || !result.message || result.code === "no_such_path") throw new Error("The wallet cannot be reached.");
  throw Object.assign(new Error(sentence(result.message)), { code: result.code, refusal: result.refusal, twins: result.twins });
}

/**
 * A bare `+` would have two readings.
 * @param {Record<string, string | number | bigint>} query
 */
export const encode = (query) => String(new URLSearchParams(Object.entries(query).map(([name, value]) => [name, String(value)]))).replaceAll("+", "%20");

/**
 * @template {keyof Answers} Path
 * @param {Path} path
 * @param {Record<string, string | number | bigint>} query
 * @returns {Promise<Answers[Path]>}
 */
export function get(path, query = {}) {
  return call(`${path}?${encode(query)}`);
}

/**
 * @param {{ id: string, to: string, memo: string, after_refusal?: string } & import("./twins.js").Past} fields
 * @param {bigint} units
 * @param {AbortController} request
 * @returns {Promise<Receipt>}
 */
export const pay = ({ id, to, memo, after_refusal, since, besideIds: beside }, units, request) =>
  call("payments", `{"amount":${units},"check_first":true,${JSON.stringify({ id, to, memo, after_refusal, attended: host.isRemote, unless_twin: { since, beside } }).slice(1)}`, request);

/** @type {(id: string) => Promise<Receipt>} */
export const findPayment = (id) => call(`payment?${encode({ id })}`);

/** @type {(id: string, request: AbortController) => Promise<{ paid: boolean }>} */
export const cancelPayment = (id, request) => call(`payment/cancel?${encode({ id })}`, "{}", request);

/** @type {() => Promise<{ id: string }>} */
export const mintId = () => call("payment-ids", "{}");

/**
 * Whether the refusal ends this request. A copy that is behind lists an earlier one. Their names begin with their numbers.
 * @param {RefusedOrder} refused
 * @param {Follower} request
 */
export const ends = ({ id, refusal }, request) =>
  id === request.id && (refusal === null || parseInt(refusal) > parseInt(request.after_refusal ?? "0"));
