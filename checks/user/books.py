"""What a record says of each payment: when it was asked for, refused, paid and final."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from user.program import Entry

REFUSED = 422
INVOICE = "invoice:"


@dataclass
class Payment:
    payer: str
    payee: str
    amount: int
    asks: list[Entry] = field(default_factory=list)
    refusals: list[Entry] = field(default_factory=list)
    """Answers that bind every copy: a 422, or a cancellation."""
    asked_s: float = math.inf
    paid_s: float = math.inf
    """When anyone had first been told that it is paid."""
    final_s: float = math.inf
    """When it had first been reported by its payer, or shown as final."""
    shown_s: float = math.inf
    """When it had first been shown as final: to its recipient, or by a proof."""
    keys: set[str] = field(default_factory=set)


def trace(payment: Mapping[str, Any]) -> str:
    """A payment is known by its memo. The parts of an invoice share one, and differ in their amounts."""
    memo: str = payment["memo"]
    return f"{memo}+{payment['amount']}" if memo.startswith(INVOICE) else memo


def is_told_paid(send: Entry) -> bool:
    """A repeat with no id fails, so that nobody takes it for a second payment."""
    return "has already been paid" in send["error"]


def can_stop_a_group(fault: Entry) -> bool:
    return bool(fault["about"]["no_quorum"]) or fault["about"].get("fault") in ("split", "stall")


def name_of(entry: Entry) -> str:
    return f"`{' '.join(entry['arguments'])}` of {entry['about'].get('folder')} at {entry['start_s']:.3f}"


class Books:
    """What the driver asked for and was told."""

    def __init__(self, record: list[Entry]) -> None:
        self.record = record
        self.payments: dict[str, Payment] = {}
        self.faults = self.answers("fault")
        self.counted = {e["about"]["owner"] for e in self.answers("history") if e["about"].get("last")}
        for entry in record:
            self._read_asks(entry)
        for entry in record:
            if payment := self.payments.get(entry["about"].get("order", "")):
                _read_verdict(entry, payment)
        for entry in record:
            for payment in filter(None, map(self.payments.get, _reported(entry))):
                # What an earlier release has paid is final only once it is collected.
                if not any(ask["about"].get("released") for ask in payment.asks):
                    payment.final_s = min(payment.final_s, entry["end_s"])
                    payment.paid_s = min(payment.paid_s, entry["end_s"])
        for entry, line in self.receipts():
            if payment := self.payments.get(trace(line)):
                _show_final(entry, payment)
        self.by_owner: defaultdict[str, list[Payment]] = defaultdict(list)
        for payment in self.payments.values():
            for owner in {payment.payer, payment.payee}:
                self.by_owner[owner].append(payment)

    def answers(self, *kinds: str) -> list[Entry]:
        return [entry for entry in self.record if entry["kind"] in kinds and entry["code"] == 0]

    def events(self) -> Iterator[tuple[Entry, dict[str, Any]]]:
        for entry in self.answers("events", "webhook"):
            yield from ((entry, event) for event in entry["answer"]["events"])

    def receipts(self) -> Iterator[tuple[Entry, dict[str, Any]]]:
        """Each time that a wallet showed a payment as received."""
        for entry in self.answers("history"):
            yield from ((entry, line) for line in entry["answer"] if line["kind"] == "received")
        yield from ((entry, event) for entry, event in self.events() if event["type"] == "received")

    def bounds(self, entry: Entry) -> tuple[int, int]:
        """The least and the most that the owner can have had while a command ran."""
        least = most = 0
        for payment in self.by_owner[entry["about"]["owner"]]:
            surely = payment.amount * (payment.paid_s < entry["start_s"])
            maybe = payment.amount * self.may_be_paid(payment, entry["end_s"])
            if payment.payee == entry["about"]["owner"]:
                least, most = least + surely, most + maybe
            if payment.payer == entry["about"]["owner"]:
                least, most = least - maybe, most - surely
        return least, most

    def may_be_paid(self, payment: Payment, by_s: float) -> bool:
        """Not if nobody ever heard that it was, although its recipient counted its money in the end."""
        return payment.asked_s < by_s and (payment.paid_s < math.inf or payment.payee not in self.counted)

    def _read_asks(self, entry: Entry) -> None:
        about = entry["about"]
        if entry["kind"] == "genesis":
            _show_final(entry, self._ask(entry, "genesis", Payment("", about["owner"], about["amount"])))
        if entry["kind"] == "join":
            self._ask(entry, f"ticket-{about['node']}", Payment("treasury", "", about["price"]))
        for row in about.get("pays", []):
            self._ask(entry, trace(row), Payment(about["owner"], row["to"], row["amount"]))
        for row in about.get("adds", []):
            # An amendment pays nothing, but any copy may pay its rows from then on.
            added = self.payments.setdefault(trace(row), Payment(about["owner"], row["to"], row["amount"]))
            added.asked_s = min(added.asked_s, entry["start_s"])
        if "pays" in about and entry["code"] == 0:
            results = entry["answer"].get("results", [entry["answer"]])
            for row, result in zip(about["pays"], results, strict=True):
                self.payments[trace(row)].keys |= set(result.get("keys", [result.get("key")])) - {None}

    def _ask(self, entry: Entry, name: str, new: Payment) -> Payment:
        payment = self.payments.setdefault(name, new)
        payment.asks.append(entry)
        payment.asked_s = min(payment.asked_s, entry["start_s"])
        if entry["code"] == 0 or is_told_paid(entry):
            payment.paid_s = min(payment.paid_s, entry["end_s"])
        if entry["code"] == REFUSED:
            payment.refusals.append(entry)
        return payment


def _reported(entry: Entry) -> list[str]:
    """The payments that their payer reports as made. A cancel that is too late says only that one will be."""
    about = entry["about"]
    if entry["kind"] == "find":
        return [] if entry["code"] else [about["order"]]
    names = [trace(row) for row in about.get("pays", [])]
    if not names or entry["code"] == 0 or is_told_paid(entry):
        return names
    rows = zip(names, (entry["answer"] or {}).get("results", []), strict=False)
    return [name for name, row in rows if row["status"] in ("paid", "already_paid")]


def _read_verdict(entry: Entry, payment: Payment) -> None:
    """Reads the answer to a question about an order."""
    answer = entry["answer"]
    if entry["code"] == REFUSED or (
        entry["code"] == 0 and entry["kind"] == "cancel" and not answer.get("paid")
    ):
        payment.refusals.append(entry)
    elif entry["code"] == 0:
        payment.paid_s = min(payment.paid_s, entry["end_s"])
        payment.keys |= set(answer.get("keys", []))
        if answer.get("final"):
            _show_final(entry, payment)
    elif "too late to cancel" in entry["error"]:
        payment.paid_s = min(payment.paid_s, entry["end_s"])


def _show_final(entry: Entry, payment: Payment) -> None:
    payment.paid_s = min(payment.paid_s, entry["end_s"])
    payment.final_s = min(payment.final_s, entry["end_s"])
    payment.shown_s = min(payment.shown_s, entry["end_s"])
