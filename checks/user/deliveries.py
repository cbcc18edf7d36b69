"""Rules for what a shop does if it follows the manual, through failovers and rebuilt books."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

from user.answers import CALM_S
from user.books import INVOICE, Books, name_of
from verdict import Violation, Violations

Event = dict[str, Any]
SENT_PATIENCE_S = 120
"""How long a server waits to learn whom another copy paid."""


def paid_invoices(books: Books, owner: str) -> set[str]:
    """The memos of the invoices that were backed up, and whose payers were told that all is paid."""
    paid: Counter[str] = Counter()
    for name, payment in books.payments.items():
        if payment.payee == owner and payment.paid_s < math.inf:
            paid[name.partition("+")[0]] += payment.amount
    made = [entry for entry in books.answers("invoice") if entry["about"]["owner"] == owner]
    due = {INVOICE + e["about"]["reference"]: e["answer"]["amount"] for e in made if e["answer"]["backed_up"]}
    return {memo for memo, amount in due.items() if paid[memo] >= amount}


def completed(events: Iterable[Event]) -> Counter[str]:
    return Counter(event["memo"] for event in events if event.get("completes_invoice"))


def deliveries(books: Books) -> Violations:
    """A shop that hears either copy or both, and skips known ids, delivers and credits each once."""
    for (owner, source), events in _feeds(books).items():
        counts = completed(events)
        for memo in sorted(paid_invoices(books, owner) | counts.keys()):
            if counts[memo] != 1:
                yield Violation("delivery", f"by {source}, {owner} delivers {memo} {counts[memo]} times")
        for entry in (entry for entry in books.answers("account") if entry["about"]["owner"] == owner):
            memo = INVOICE + entry["about"]["reference"]
            due = sum(it.amount for name, it in books.payments.items() if name.startswith(f"{memo}+"))
            credit = sum(
                event["amount"] for event in events if event["memo"] == memo and event.get("invoice")
            )
            if credit != due:
                yield Violation("delivery", f"by {source}, {owner} credits {credit} of {due} to {memo}")


def meanings(books: Books) -> Violations:
    """An id says the same of its invoice in every copy, rebuild and restore."""
    said: defaultdict[str, set[tuple[object, ...]]] = defaultdict(set)
    for _, event in books.events():
        invoice = event.get("invoice") or {}
        said[event["id"]].add((invoice.get("reference"), event.get("completes_invoice")))
    for name in (name for name in said if len(said[name]) > 1):
        yield Violation("event_meaning", f"{name} came with the invoices and completions {said[name]}")


def withdrawals(books: Books) -> Violations:
    """A `sent` event names its payment, unless its owner lost a folder, or a copy was away for too long."""
    if any(fault["end_s"] - fault["start_s"] > SENT_PATIENCE_S - CALM_S for fault in books.faults):
        return
    losses = [e for e in books.record if e["kind"] == "restore" or "-backup" in e["about"].get("from", "")]
    for entry in (entry for entry in books.answers("events") if entry["about"].get("last")):
        owner = entry["about"]["owner"]
        if owner in _hindered(books) or any(
            loss["about"]["owner"] == owner and loss["start_s"] < entry["end_s"] for loss in losses
        ):
            continue
        for event in entry["answer"]["events"]:
            if event["type"] == "sent" and not event.get("payment_id"):
                yield Violation("event_meaning", f"{name_of(entry)} does not say what {event['id']} paid")


def _feeds(books: Books) -> dict[tuple[str, str], list[Event]]:
    """For each shop that was counted: each copy's last list, and the first post of each id from any copy."""
    lists = [entry for entry in books.answers("events") if entry["about"].get("last")]
    feeds = {(e["about"]["owner"], e["about"]["folder"]): e["answer"]["events"] for e in lists}
    for owner in {owner for owner, _ in feeds}:
        first: dict[str, Event] = {}
        for entry, event in books.events():
            if entry["about"].get("taken") and entry["about"]["owner"] == owner:
                first.setdefault(event["id"], event)
        feeds[owner, "the webhooks"] = list(first.values())
    return feeds


def _hindered(books: Books) -> set[str]:
    """The owners from whom a stalled cell may have hidden a page, and with it a payee."""
    balances = books.answers("served_balance")
    return {entry["about"]["owner"] for entry in balances if entry["answer"].get("has_stalled_records")}


RULES = [deliveries, meanings, withdrawals]
