"""Rules for what a wallet says while things fail: refused, final, complete, and an invoice's status."""

import math
from collections import Counter

from user.books import INVOICE, REFUSED, Books, Payment, name_of, trace
from user.exits import broken, row_with
from user.program import Entry
from verdict import Violation, Violations

BAD_REQUEST = 400
NOT_FOUND = 404
UNAVAILABLE = 503
TIMED_OUT = 504
NOTHING_TO_SEND = "the wallet has nothing to send"
CALM_S = 20
"""Twice what a payment may take once the network is whole."""


def _can_ask_again(ask: Entry) -> bool:
    """A request to a server must name a refusal. A command does so by itself."""
    return bool(ask["about"].get("asks_again", True) or ask["about"].get("released"))


def refusals(books: Books) -> Violations:
    """Refused means never paid, unless a request that had not been answered by then asks again."""
    for name, payment in books.payments.items():
        for refusal in payment.refusals if payment.paid_s < math.inf else []:
            is_asked_again = any(
                ask["end_s"] > refusal["start_s"] and ask["code"] != REFUSED and _can_ask_again(ask)
                for ask in payment.asks
            )
            if payment.paid_s < refusal["start_s"] or not is_asked_again:
                detail = f"{name_of(refusal)} refused {name}, which was seen paid at {payment.paid_s:.3f}"
                yield Violation("refused_but_paid", detail)
    for entry in (entry for entry in books.record if (entry["kind"], entry["code"]) == ("find", NOT_FOUND)):
        if books.payments[entry["about"]["order"]].paid_s < entry["start_s"]:
            yield Violation("refused_but_paid", f"{name_of(entry)} denied a payment that had been made")


def cancels(books: Books) -> Violations:
    """An order that no node had heard of when it was cancelled is never paid, also after a time-out."""
    for entry in (entry for entry in books.record if entry["about"].get("is_in_time")):
        if books.payments[entry["about"]["order"]].paid_s < math.inf:
            yield Violation("cancel_pays", f"{name_of(entry)} came in time, but the order was paid")


def sweeps(books: Books) -> Violations:
    """A repeat of `send all` tells of its payment, and not only that the wallet is empty now."""
    for name, payment in books.payments.items():
        for ask in (ask for ask in payment.asks if NOTHING_TO_SEND in ask["error"]):
            yield Violation("untold", f"{name_of(ask)} does not say what became of {name}")


def stalls(books: Books) -> Violations:
    """After a long calm no order times out and nothing is unavailable, although another copy might do."""
    for entry in books.record:
        is_late = entry["kind"] in ("send", "cancel") and entry["code"] == TIMED_OUT
        if not is_late and entry["code"] != UNAVAILABLE:
            continue
        # A server that stops or has just started may be unavailable, but may not keep an order waiting.
        excuses = [None] if is_late else [None, entry["about"]["folder"]]
        if not any(
            fault["about"].get("folder") in excuses
            and fault["start_s"] < entry["end_s"] <= fault["end_s"] + CALM_S
            for fault in books.faults
        ):
            yield Violation(
                "stall", f"{name_of(entry)} gave {entry['code']} on a whole network: {entry['about']}"
            )


def complete_balances(books: Books) -> list[Entry]:
    return [
        entry
        for entry in books.answers("sync", "restore", "balance", "served_balance")
        if entry["answer"]["complete"] and not entry["about"].get("released")
    ]


def balances(books: Books) -> Violations:
    """A balance that calls itself complete is not above the truth, and has all that was final."""
    for entry in complete_balances(books):
        shown = sum(entry["answer"].get(part, 0) for part in ("spendable", "pending", "frozen"))
        owner, least, most = entry["about"]["owner"], 0, books.bounds(entry)[1]
        for payment in books.by_owner[owner]:
            least += payment.amount * (payment.payee == owner and payment.final_s < entry["start_s"])
            least -= payment.amount * (payment.payer == owner and _may_hold_coins(payment, entry))
        if shown > most:
            yield Violation(
                "balance_above", f"{name_of(entry)} shows {entry['answer']}, {shown - most} too much"
            )
        if shown < least:
            yield Violation(
                "balance_below", f"{name_of(entry)} shows {entry['answer']}, {least - shown} too little"
            )


def exits(books: Books) -> Violations:
    """`sync` and `restore` exit 0 only with a complete balance, and a command that may yet pay not 1."""
    runs_by_id = [entry for entry in books.record if entry["kind"] == "finish"]
    for name, payment in books.payments.items():
        is_row = any(ask["kind"] == "payout" for ask in payment.asks)
        asks = payment.asks + [run for run in runs_by_id if is_row and run["about"]["owner"] == payment.payer]
        for detail in broken(name, asks, payment.paid_s < math.inf, row_with("memo", name)):
            yield Violation("exit_code", detail)
    for entry in books.answers("sync", "restore"):
        if not entry["answer"]["complete"] and not entry["about"].get("released"):
            yield Violation("exit_code", f"{name_of(entry)} exited 0 with {entry['answer']}")


def _may_hold_coins(payment: Payment, during: Entry) -> bool:
    """An order that is never paid may still keep coins at each copy that has not answered it."""
    asks = [ask for ask in payment.asks if ask["start_s"] < during["end_s"]]
    return any(ask["code"] != REFUSED or ask["end_s"] > during["start_s"] for ask in asks)


def finality(books: Books) -> Violations:
    """Final means that the recipient gets it: every copy and a restore show it in the end."""
    for entry in (entry for entry in books.answers("history") if entry["about"].get("last")):
        seen = {trace(line) for line in entry["answer"] if line["kind"] == "received"}
        for name, payment in books.payments.items():
            is_due = payment.payer and payment.payee == entry["about"]["owner"] and payment.final_s < math.inf
            if is_due and name not in seen:
                yield Violation("finality", f"{name_of(entry)} lacks {name}, final at {payment.final_s:.3f}")
    for entry in books.answers("proof"):
        payment, answer = books.payments[entry["about"]["order"]], entry["answer"]
        if answer["amount"] != payment.amount:
            yield Violation("finality", f"{name_of(entry)} says {answer} of {entry['about']['order']}")


def denials(books: Books) -> Violations:
    """Once a payment is final, nobody calls it unsaved, unpaid or not final. Unknown is allowed."""
    for entry in books.record:
        for name in _denied(entry):
            if books.payments[name].final_s < entry["start_s"]:
                said = entry["error"] or "no"
                yield Violation("denial", f"{name_of(entry)} denies that {name} is final: {said}")


def _denied(entry: Entry) -> list[str]:
    about, answer = entry["about"], entry["answer"]
    if entry["kind"] == "proof":
        denials = ("does not have the money", "is not final")
        is_unsaved = entry["code"] == BAD_REQUEST or any(it in entry["error"] for it in denials)
        return [about["order"]] if is_unsaved or (answer and not answer["final"]) else []
    if entry["kind"] == "collection" and answer:
        rows = zip(about["orders"], answer["results"], strict=True)
        return [name for name, row in rows if row["status"] in ("unpaid", "uncollected")]
    return []


def listed_cells(books: Books) -> Violations:
    """What is paid beside a listed cell becomes final while that cell is still dead."""
    for entry in (entry for entry in books.answers("send") if entry["about"].get("is_beside_listed_cell")):
        dead_s = max(fault["end_s"] for fault in books.faults if fault["start_s"] < entry["start_s"])
        if books.payments[trace(entry["about"]["pays"][0])].shown_s > dead_s:
            yield Violation("swallowed", f"{name_of(entry)} succeeded, but its payee could not collect it")


def invoices(books: Books) -> Violations:
    """An invoice keeps its terms, is not denied once backed up, and has all final parts or is `unknown`."""
    parts: dict[str, list[Payment]] = {}
    for name, payment in books.payments.items():
        parts.setdefault(name.partition("+")[0], []).append(payment)
    saved_s: dict[str, float] = {}
    amounts: dict[str, int] = {}
    for entry in (entry for entry in books.record if entry["kind"] == "invoice"):
        reference, answer = entry["about"]["reference"], entry["answer"]
        if entry["code"] == NOT_FOUND and saved_s.get(reference, math.inf) < entry["start_s"]:
            yield Violation("invoice", f"{name_of(entry)} lost an invoice that was backed up")
        if entry["code"]:
            continue
        if amounts.setdefault(reference, answer["amount"]) != answer["amount"]:
            yield Violation("invoice", f"{name_of(entry)} shows {answer}, which had other terms before")
        if answer.get("backed_up"):
            saved_s.setdefault(reference, entry["end_s"])
        own = parts.get(INVOICE + reference, [])
        least = sum(part.amount for part in own if part.final_s < entry["start_s"])
        most = sum(part.amount for part in own if books.may_be_paid(part, entry["end_s"]))
        # Earlier releases do not say.
        is_complete = answer.get("complete") or answer["status"] not in ("unknown", "paid")
        is_short = answer["received"] < least and is_complete
        is_paid = answer["received"] >= answer["amount"]
        if is_short or answer["received"] > most or is_paid != (answer["status"] == "paid"):
            yield Violation("invoice", f"{name_of(entry)} shows {answer}, not {least}..{most}")


def addresses(books: Books) -> Violations:
    """No two copies hand out the same fresh address."""
    for address, count in Counter(entry["answer"]["address"] for entry in books.answers("address")).items():
        if count > 1:
            yield Violation("key_reuse", f"{address} was handed out as fresh {count} times")


RULES = [
    refusals,
    cancels,
    sweeps,
    stalls,
    balances,
    exits,
    finality,
    denials,
    listed_cells,
    invoices,
    addresses,
]
