"""Rules for what a shop does if it follows the manual, through failovers and rebuilt books."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

from user.books import INVOICE, Books, name_of
from verdict import Violation, Violations

Event = dict[str, Any]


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
    """An id completes an invoice in every copy, rebuild and restore, or in none. It names no other."""
    said: defaultdict[str, set[object]] = defaultdict(set)
    for entry, event in books.events():
        said[event["id"]].add(event.get("completes_invoice"))
        invoice = event.get("invoice")
        if invoice and INVOICE + invoice["reference"] != event["memo"]:
            yield Violation("event_meaning", f"{name_of(entry)} shows {event} with another's invoice")
        if event.get("completes_invoice") and (invoice or {}).get("status") != "paid":
            yield Violation("event_meaning", f"{name_of(entry)} completes what is not paid: {event}")
    for name in (name for name in said if len(said[name]) > 1):
        yield Violation("event_meaning", f"{name} came with the completions {said[name]}")


def totals(books: Books) -> Violations:
    """An event's total is that of its list so far, and in the end one shows a paid invoice's whole sum."""
    for entry in books.answers("events"):
        received: Counter[str] = Counter()
        told: dict[str, int] = {}
        for event in (it for it in entry["answer"]["events"] if it["type"] in ("received", "matched")):
            received[event["memo"]] += event["amount"]
            if not (invoice := event.get("invoice")):
                continue
            told[event["memo"]] = invoice["received"]
            # An earlier release's completion keeps its id, though rebuilt books may meet it before a part.
            is_old = event["type"] == "received" and event["completes_invoice"]
            if invoice["received"] != received[event["memo"]] and not is_old:
                yield Violation("event_meaning", f"{name_of(entry)} shows {event} with a wrong total")
        for memo in paid_invoices(books, entry["about"]["owner"]) if entry["about"].get("last") else ():
            if told.get(memo, 0) < received[memo]:
                yield Violation("event_meaning", f"{name_of(entry)} never shows all that {memo} has received")


def withdrawals(books: Books) -> Violations:
    """A `sent` event names its payment, whichever copy paid and whatever became of that one."""
    for entry in books.answers("events"):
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


RULES = [deliveries, meanings, totals, withdrawals]
