"""Checks a record of the firms' answers against what their payee has in the end."""

import math
from collections import Counter, defaultdict
from typing import Any

from copies.firm import STAKE
from user.books import INVOICE, name_of
from user.exits import broken, may_yet_pay, row_with
from user.program import KILLED, Entry
from verdict import Verdict, Violation, Violations

TURN_S = 5
RECOVERY_S = 3
"""How long after a fault of the nodes a request may still wait for a resend."""
NOT_FOUND, CONFLICT, REFUSED = 404, 409, 422
UNKNOWN = (1, KILLED, 503, 504)
CANCELLED = "cancelled"
TOO_LATE = "too late to cancel"
STUCK = "waits for a stalled cell"
SHORTAGE = "tokens, but"


class Record:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        self.paid: defaultdict[str, list[dict[str, Any]]] = defaultdict(list)
        """The payee's lines, by memo. That is an id or a row."""
        for entry in self.worked("truth"):
            for line in entry["answer"]:
                self.paid[line["memo"]].append(line)

    def of(self, *kinds: str) -> list[Entry]:
        return [entry for entry in self.entries if entry["kind"] in kinds]

    def worked(self, *kinds: str) -> list[Entry]:
        return [entry for entry in self.of(*kinds) if entry["code"] == 0]

    def has_paid(self, name: str) -> bool:
        """An id, or any row of the payout with that name."""
        return bool(self.paid.get(name)) or any(memo.startswith(f"{name}/") for memo in self.paid)


def says_unpaid(entry: Entry) -> bool:
    """Whether it promises that no copy has paid the id, or ever will."""
    if entry["kind"] == "cancel":
        return entry["code"] == 0 and not entry["answer"].get("paid")
    has_failed = entry["code"] == 1 or may_yet_pay(entry)
    return entry["code"] == REFUSED or (has_failed and CANCELLED in entry["error"])


def says_paid(entry: Entry) -> bool:
    """Whether it tells of a payment under the id, which may have had other terms."""
    if entry["kind"] == "cancel" and entry["code"] == 0:
        return bool(entry["answer"].get("paid"))
    return entry["code"] in (0, CONFLICT) or TOO_LATE in entry["error"]


def progress(record: Record) -> Violations:
    """Nothing crashes, what has no excuse is answered, and a wallet with no log claims nothing."""
    for entry in record.entries:
        outcome = f"{name_of(entry)} ended with {entry['code']}: {entry['error']}"
        if entry["kind"] == "failure":
            yield Violation("progress", entry["about"]["what"])
        elif _falls_short(entry):
            yield Violation("progress", outcome)
        elif entry["about"].get("is_blind") and _claims_to_know(entry):
            yield Violation("guess", outcome)
        elif SHORTAGE in entry["error"]:
            yield Violation("false_refusal", f"{outcome}, and no firm ever lacks money")
    if not record.of("audit"):
        yield Violation("progress", "the money was never counted")


def _is_unknown(entry: Entry) -> bool:
    return entry["code"] in UNKNOWN or may_yet_pay(entry)


def _is_answer(entry: Entry) -> bool:
    return says_paid(entry) or says_unpaid(entry)


def _claims_to_know(entry: Entry) -> bool:
    if entry["kind"] == "balance" and entry["code"] == 0:
        return bool(entry["answer"]["complete"])
    return not _is_unknown(entry) or _is_answer(entry)


def _falls_short(entry: Entry) -> bool:
    about = entry["about"]
    if about.get("may_stick") and STUCK in entry["error"]:
        return not entry["answer"]["complete"]
    if about.get("must_work") or about.get("last"):
        return entry["code"] != 0
    if about.get("must_answer"):
        return not _is_answer(entry)
    return entry["code"] not in (0, NOT_FOUND, CONFLICT, REFUSED) and not _is_unknown(entry)


def payments(record: Record) -> Violations:
    """No id or row pays twice, and every answer about one is true."""
    for memo, lines in record.paid.items():
        if len(lines) > 1:
            yield Violation("paid_twice", f"{memo} was paid {len(lines)} times")
    paid_s: dict[str, float] = {}
    for entry in record.of("send", "cancel", "find"):
        name = entry["about"]["id"]
        if says_unpaid(entry) and record.has_paid(name):
            yield Violation("false_refusal", f"{name_of(entry)} says that {name} never pays, and it has")
        if says_paid(entry):
            paid_s.setdefault(name, entry["end_s"])
            if not record.has_paid(name):
                yield Violation("false_receipt", f"{name_of(entry)} says that {name} has paid")
        if entry["code"] == NOT_FOUND and paid_s.get(name, math.inf) < entry["start_s"]:
            yield Violation("denial", f"{name_of(entry)} denies a payment that was confirmed")
    for entry in record.of("send"):
        for line in record.paid.get(entry["about"]["id"], []):
            is_meant = line["amount"] == entry["about"]["amount"]
            if entry["code"] == (CONFLICT if is_meant else 0):
                yield Violation("false_receipt", f"{name_of(entry)} mistakes what was paid: {line}")
    for entry in record.of("payout"):
        for row in (entry["answer"] or {}).get("results", []):
            paid = [(line["key"], line["amount"]) for line in record.paid.get(row["memo"], [])]
            if row["status"] in ("paid", "already_paid") and (row["key"], row["amount"]) not in paid:
                yield Violation("false_receipt", f"{name_of(entry)} shows {row}")
        if entry["code"] == 0 and not all(map(record.paid.get, entry["about"]["rows"])):
            yield Violation("row_unpaid", f"{name_of(entry)} left a row unpaid")


def exits(record: Record) -> Violations:
    """A command that may yet pay does not exit 1."""
    asks: defaultdict[tuple[str, int], list[Entry]] = defaultdict(list)
    for entry in record.of("send", "payout"):
        about = entry["about"]
        for terms in about["rows"].items() if entry["kind"] == "payout" else [(about["id"], about["amount"])]:
            asks[terms].append(entry)
    for (memo, amount), own in asks.items():
        is_paid = any(line["amount"] == amount for line in record.paid.get(memo, []))
        yield from (Violation("exit_code", it) for it in broken(memo, own, is_paid, row_with("memo", memo)))


def invoices(record: Record) -> Violations:
    """An invoice has one amount, and one completing event if it is covered: the same in every list."""
    amounts: defaultdict[tuple[str, str], set[int]] = defaultdict(set)
    for entry in record.worked("bill"):
        amounts[entry["about"]["owner"], entry["about"]["reference"]].add(entry["about"]["amount"])
    completions: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
    for entry in record.worked("events", "webhook"):
        for event in _completing(entry):
            invoice = entry["about"]["owner"], event["invoice"]["reference"]
            completions[invoice].add(event["id"])
            amounts[invoice].add(event["invoice"]["amount"])
    for invoice, stated in amounts.items():
        if len(stated) > 1 or len(completions[invoice]) > 1:
            yield Violation("invoice", f"{invoice} asks for {stated}, and has {completions[invoice]}")
    received = _parts(record)
    for entry in (entry for entry in record.worked("events") if entry["about"].get("last")):
        seen = Counter(event["invoice"]["reference"] for event in _completing(entry))
        for (owner, reference), stated in amounts.items():
            is_covered = received[owner, reference] >= min(stated)
            if owner == entry["about"]["owner"] and seen[reference] != is_covered:
                yield Violation("invoice", f"{name_of(entry)} completes {reference} {seen[reference]} times")


def money(record: Record) -> Violations:
    """No key is burnt, and in the end each copy has the exact balance and every payment once."""
    for entry in record.worked("audit"):
        if entry["answer"]["burnt_keys"] or entry["answer"]["unfinished"]:
            yield Violation("honest_burn", f"the audit gave {entry['answer']}")
    payers = {entry["about"]["id"]: entry["about"]["owner"] for entry in record.of("send")}
    payers |= {
        row: entry["about"]["owner"] for entry in record.of("payout") for row in entry["about"]["rows"]
    }
    for entry in (
        entry for entry in record.worked("sync", "history", "events") if entry["about"].get("last")
    ):
        owner, answer = entry["about"]["owner"], entry["answer"]
        sent = [line for memo, lines in record.paid.items() if payers.get(memo) == owner for line in lines]
        exact = STAKE + sum(amount for (to, _), amount in _parts(record).items() if to == owner)
        if entry["kind"] == "sync":
            exact -= sum(line["amount"] for line in sent)
            if (answer["spendable"], answer["pending"], answer["frozen"]) != (exact, 0, 0):
                yield Violation("balance", f"{name_of(entry)} shows {answer}, not {exact}")
            continue
        lines, kind = (answer, "kind") if entry["kind"] == "history" else (answer["events"], "type")
        shown = [(line["key"], line["memo"]) for line in lines if line[kind] not in ("received", "matched")]
        if sorted(shown) != sorted((line["key"], line["memo"]) for line in sent):
            yield Violation("history", f"{name_of(entry)} has {len(shown)} payments, of {len(sent)}")
        if (income := sum(line["amount"] for line in lines if line[kind] == "received")) != exact:
            yield Violation("history", f"{name_of(entry)} has received {income}, not {exact}")


def balances(record: Record) -> Violations:
    """A complete balance has all that was confirmed before it began, and nothing that was not asked for."""
    asked_s: defaultdict[str, float] = defaultdict(lambda: math.inf)
    paid_s: defaultdict[str, float] = defaultdict(lambda: math.inf)
    for entry in record.of("send", "payout"):
        for memo in entry["about"].get("rows", [entry["about"]["id"]]):
            asked_s[memo] = min(asked_s[memo], entry["start_s"])
            paid_s[memo] = min(paid_s[memo], math.inf if entry["code"] else entry["end_s"])
    sent = [line for lines in record.paid.values() for line in lines]
    parts, settled = record.of("part"), record.worked("events", "webhook")
    final_s: dict[str, tuple[float, int]] = {}
    for entry in settled:
        for event in entry["answer"]["events"]:
            if event["type"] == "received" and event["memo"].startswith(INVOICE):
                final_s.setdefault(event["key"], (entry["end_s"], event["amount"]))
    for entry in (entry for entry in record.worked("balance") if entry["answer"]["complete"]):
        start_s, end_s = entry["start_s"], entry["end_s"]
        least = sum(amount for at_s, amount in final_s.values() if at_s < start_s)
        least -= sum(line["amount"] for line in sent if asked_s[line["memo"]] < end_s)
        most = sum(part["about"]["amount"] for part in parts if part["start_s"] < end_s)
        most -= sum(line["amount"] for line in sent if paid_s[line["memo"]] < start_s)
        # A server also takes off what it has proposed, which another copy may yet overtake.
        least -= sum(
            sum(it["about"]["rows"].values()) if it["kind"] == "payout" else it["about"]["amount"]
            for it in record.of("send", "payout")
            if it["about"]["folder"] == entry["about"]["folder"] and it["start_s"] < end_s
            if _is_unknown(it) or start_s < it["end_s"]
        )
        shown = sum(entry["answer"][share] for share in ("spendable", "pending", "frozen")) - STAKE
        if not least <= shown <= most:
            yield Violation("balance", f"{name_of(entry)} has gained {shown}, not {least}..{most}")


def turns(record: Record) -> Violations:
    for entry in _log_writes(record):
        if (took_s := entry["end_s"] - entry["start_s"]) > TURN_S:
            yield Violation("turn", f"{name_of(entry)} took {took_s:.1f} s")


def _log_writes(record: Record) -> list[Entry]:
    """Cancels and invoices, which wait for nothing but the log, unless an outage held them up."""
    faults = [it for it in record.of("fault") if it["about"]["fault"] not in ("loss", "lie", "stall")]

    def is_undisturbed(entry: Entry) -> bool:
        return not any(
            fault["start_s"] < entry["end_s"] and entry["start_s"] < fault["end_s"] + RECOVERY_S
            for fault in faults
            if fault["about"].get("folder") in (None, entry["about"]["folder"])
        )

    writes = [it for it in record.of("cancel", "bill") if not says_paid(it) or it["kind"] == "bill"]
    return [it for it in writes if is_undisturbed(it) and not it["about"].get("is_blind")]


def _completing(entry: Entry) -> list[dict[str, Any]]:
    return [event for event in entry["answer"]["events"] if event.get("completes_invoice")]


def _parts(record: Record) -> Counter[tuple[str, str]]:
    parts = {
        (it["about"]["to"], it["about"]["reference"], it["about"]["part"]): it["about"]["amount"]
        for it in record.worked("part")
    }
    received = Counter[tuple[str, str]]()
    for (owner, reference, _), amount in parts.items():
        received[owner, reference] += amount
    return received


def check(entries: list[Entry]) -> Verdict:
    record = Record(entries)
    rules = [
        progress,
        turns,
        *([payments, exits, invoices, money, balances] if record.worked("truth") else []),
    ]
    waits_s = [entry["end_s"] - entry["start_s"] for entry in _log_writes(record)]
    events = [event for entry in record.worked("events") for event in _completing(entry)]
    counts = {
        "requests": len(record.of("send", "cancel", "find", "bill", "payout")),
        "killed": sum(entry["code"] == KILLED for entry in entries),
        "ids_paid": sum("/" not in memo for memo in record.paid),
        "rows_paid": sum("/" in memo for memo in record.paid),
        "cancelled": len({entry["about"]["id"] for entry in record.of("cancel") if says_unpaid(entry)}),
        "invoices_paid": len({event["id"] for event in events}),
        "restores": len(record.of("restore")),
        "complete_balances": sum(entry["answer"]["complete"] for entry in record.worked("balance")),
        "unknown": sum(entry["code"] in (503, 504) for entry in entries),
        "timed_writes": len(waits_s),
        "slowest_write_ms": round(1000 * max(waits_s, default=0)),
    }
    return Verdict([violation for rule in rules for violation in rule(record)], counts)
