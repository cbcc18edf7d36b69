"""Rules for a server's events, as listed and as posted to its webhook."""

from collections import Counter, defaultdict
from typing import Any

from user.books import INVOICE, Books, name_of, trace
from verdict import Violation, Violations


def _subject(event: dict[str, Any]) -> tuple[str, str]:
    if event["type"] == "matched":
        return "completion" if event["completes_invoice"] else "late terms", event["memo"]
    return event["type"], event["key"]


def ids(books: Books) -> Violations:
    """What happened has one id, in every copy's list and in every post, and an id names one thing."""
    names: dict[tuple[str, str], set[str]] = defaultdict(set)
    subjects: dict[str, set[tuple[str, str]]] = defaultdict(set)
    for entry, event in books.events():
        for name in {event["id"], entry["about"].get("webhook_id", event["id"])}:
            names[_subject(event)].add(name)
            subjects[name].add(_subject(event))
    for subject in (subject for subject in names if len(names[subject]) > 1):
        yield Violation("event_id", f"{subject} came as {sorted(names[subject])}")
    for name in (name for name in subjects if len(subjects[name]) > 1):
        yield Violation("event_id", f"{name} stood for {sorted(subjects[name])}")


def amounts(books: Books) -> Violations:
    """An event shows a real payment under its payer's key, so a shop that skips known ids credits it once."""
    keys: dict[str, set[str]] = defaultdict(set)
    for entry, event in books.events():
        if event["type"] == "lost":
            yield Violation("honest_burn", f"{name_of(entry)} shows {event}")
        if event["type"] != "received":
            continue
        payment = books.payments.get(trace(event))
        if payment is None or (payment.payee, payment.amount) != (entry["about"]["owner"], event["amount"]):
            yield Violation("money_made", f"{name_of(entry)} shows {event}, which nobody sent")
        else:
            keys[trace(event)] |= {event["key"], *payment.keys}
    for name in (name for name in keys if len(keys[name]) > 1):
        yield Violation("paid_twice", f"{name} came under {sorted(keys[name])}")


def lists(books: Books) -> Violations:
    """A whole list has no gap or repeat, and completes each paid invoice once. In the end all was posted."""
    posted = {(e["about"]["folder"], event["id"]) for e, event in books.events() if e["about"].get("taken")}
    for entry in books.answers("events"):
        events = entry["answer"]["events"]
        numbers = [event["sequence"] for event in events]
        if numbers != list(range(1, len(events) + 1)) or len({event["id"] for event in events}) < len(events):
            yield Violation("event_list", f"{name_of(entry)} has a gap or a repeat")
        completed = Counter(event["memo"] for event in events if event.get("completes_invoice"))
        paid = {e["invoice"]["reference"] for e in events if (e.get("invoice") or {}).get("status") == "paid"}
        if completed != Counter(INVOICE + reference for reference in paid):
            yield Violation("invoice", f"{name_of(entry)} does not complete each paid invoice once")
        for event in events if entry["about"].get("last") else []:
            if (entry["about"]["folder"], event["id"]) not in posted:
                yield Violation("webhook", f"{name_of(entry)} lists {event}, which was never posted")
    for entry in (entry for entry in books.answers("webhook") if not entry["about"]["signed"]):
        yield Violation("webhook", f"{name_of(entry)} has a bad signature")


RULES = [ids, amounts, lists]
