"""Checks the answers about requests and proposals against what was paid in the end, and by which route."""

import math
from collections import defaultdict
from typing import Any

from copies import rules as copies
from copies.rules import CONFLICT, NOT_FOUND, REFUSED
from user.books import name_of
from user.exits import BINDING
from user.program import Entry
from verdict import Verdict, Violation, Violations

INVALID, FORBIDDEN = 400, 403
EXPIRED = "its request has expired"


class Record(copies.Record):
    def __init__(self, entries: list[Entry]) -> None:
        super().__init__(entries)
        histories = [entry["answer"] for entry in self.worked("history") if entry["about"].get("last")]
        self.sent: list[dict[str, Any]] = [
            line for history in histories[-1:] for line in history if line["kind"] != "received"
        ]
        """The payer's lines, which name the id or the payout. `copies.money` holds them to the payee's."""
        self.stories: defaultdict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.stories[entry["about"].get("story", "")].append(entry)
        self.expiries_s: dict[str, float] = {
            it["about"]["story"]: it["about"].get("expires_s", math.inf) for it in self.of("request")
        }

    def rows_paid(self, payout: str) -> list[str]:
        return [line["memo"] for line in self.sent if line["payout"] == payout]

    def asked(self, mode: str) -> list[Entry]:
        return [entry for entry in self.of("payout") if entry["about"]["mode"] == mode]


def progress(record: Record) -> Violations:
    """As for any copies, with the two refusals of a payout that only these stories ask for."""

    def is_due(entry: Entry) -> bool:
        if entry["kind"] != "payout":
            return False
        if entry["code"] == FORBIDDEN:
            return bool(entry["about"].get("token") == "hold")
        has_expired = record.expiries_s.get(entry["about"]["story"], math.inf) <= entry["end_s"]
        return entry["code"] == INVALID and EXPIRED in entry["error"] and has_expired

    return copies.progress(copies.Record([entry for entry in record.entries if not is_due(entry)]))


def once(record: Record) -> Violations:
    """No mix of routes pays a request or a row twice, and a run's results are true."""
    return copies.payments(copies.Record([*record.of("truth"), *record.asked("pay")]))


def answers(record: Record) -> Violations:
    """What is said about a request's own id is true, and an expired request is not paid."""
    for request in record.of("request"):
        memo, story = request["about"]["story"], record.stories[request["about"]["story"]]
        yield from _answers(record, memo, request["about"]["id"])
        first_s = min((it["start_s"] for it in story if it["kind"] in ("send", "payout")), default=math.inf)
        if record.paid.get(memo) and first_s >= record.expiries_s[memo]:
            yield Violation("expired", f"{memo} was paid, and had expired before anybody asked")


def _answers(record: Record, memo: str, name: str) -> Violations:
    story = record.stories[memo]
    sends = [it for it in story if it["kind"] == "send"]
    questions = [
        it for it in story if it["kind"] in ("cancel", "find", "prove") and it["about"]["id"] == name
    ]
    has_id_paid = any(line["id"] == name for line in record.sent)
    sent_s = min((it["end_s"] for it in sends if it["code"] == 0), default=math.inf)
    paid_s = min([sent_s, *(it["end_s"] for it in story if _has_paid_row(it, memo))])
    for entry in [*sends, *questions]:
        code, is_unpaid = entry["code"], _says_unpaid(entry)
        if code == 0 and not is_unpaid and not has_id_paid:
            yield Violation("false_receipt", f"{name_of(entry)} says that the id of {memo} has paid")
        if (code == CONFLICT or entry.get("failure") == "conflict") and not record.paid.get(memo):
            yield Violation("false_receipt", f"{name_of(entry)} says that {memo} is paid")
        # A cancel and a look-up answer for every route, and a send and a proof only for the id.
        known_s = paid_s if entry["kind"] in ("cancel", "find") else sent_s
        if (is_unpaid or code == NOT_FOUND) and known_s < entry["start_s"]:
            yield Violation("denial", f"{name_of(entry)} denies {memo}, which was confirmed")
        later = [it for it in sends if it is not entry and it["end_s"] > entry["start_s"]]
        if is_unpaid and has_id_paid and not any(it["about"]["asks_again"] for it in later):
            yield Violation("false_refusal", f"{name_of(entry)} stopped {memo}, and it was paid unasked")


def _says_unpaid(entry: Entry) -> bool:
    if entry["kind"] == "send":
        return entry["code"] == REFUSED or (entry["code"] == 1 and entry.get("failure") in BINDING)
    return entry["kind"] == "cancel" and entry["code"] == 0 and copies.says_unpaid(entry)


def _has_paid_row(entry: Entry, memo: str) -> bool:
    is_run = entry["kind"] == "payout" and entry["about"]["mode"] == "pay" and entry["code"] == 0
    return is_run and any(row["memo"] == memo for row in entry["answer"]["results"])


def drops(record: Record) -> Violations:
    """A row that an amendment or an end has dropped is paid only if another amendment brought it back."""
    amendments = record.asked("amend")
    for entry in (it for it in amendments if it["code"] == 0):
        name = entry["about"]["id"]
        kept = {
            memo
            for other in amendments
            if other["about"]["id"] == name and (other["end_s"] > entry["start_s"] or _may_be_late(other))
            for memo in other["about"]["rows"]
        }
        if dropped := set(record.rows_paid(name)) - kept:
            yield Violation("dropped_row", f"{name_of(entry)} dropped {dropped}, which was paid")
    for entry in record.worked("end"):
        if len(paid := record.rows_paid(entry["about"]["id"])) != entry["answer"]["paid"]:
            yield Violation("dropped_row", f"{name_of(entry)} gave {entry['answer']}, and {paid} were paid")


def _may_be_late(entry: Entry) -> bool:
    return entry["code"] not in (0, 1, INVALID, FORBIDDEN, NOT_FOUND, CONFLICT)


def proposals(record: Record) -> Violations:
    """The hold token gets no row paid that the owner has not read, and changes no payout that was opened."""
    for entry in (it for it in record.of("payout") if it["about"].get("token") == "hold"):
        approvals = [it for it in record.stories[entry["about"]["story"]] if "approved" in it["about"]]
        approved = {memo for it in approvals for memo in it["about"]["approved"]}
        for memo in entry["about"]["rows"]:
            if record.paid.get(memo) and memo not in approved:
                yield Violation("unapproved", f"{memo} was paid, and only {approved} were approved")
        if entry["code"] == 0 and any(it["code"] == 0 and it["end_s"] < entry["start_s"] for it in approvals):
            yield Violation("unapproved", f"{name_of(entry)} changed a payout that had been opened")


def check(entries: list[Entry]) -> Verdict:
    record = Record(entries)
    rules = [progress, *([once, answers, drops, proposals, copies.money] if record.worked("truth") else [])]
    violations = [violation for rule in rules for violation in rule(record)]
    requests = {entry["about"]["story"]: entry["about"]["id"] for entry in record.of("request")}
    ids, routes = set(requests.values()), [it["payout"] for it in record.sent if it["memo"] in requests]
    approved = {memo for entry in record.asked("pay") for memo in entry["about"].get("approved", [])}
    counts = {
        "requests": len(requests),
        "paid_by_send": sum(not payout for payout in routes),
        "paid_by_row": sum(bool(payout) for payout in routes),
        "cancelled": sum(_says_unpaid(it) for it in record.of("cancel") if it["about"]["id"] in ids),
        "approved_and_paid": len(approved & record.paid.keys()),
        "amended_by_hold_token": sum(
            it["code"] == 0 for it in record.asked("amend") if it["about"].get("token") == "hold"
        ),
    }
    violations += [Violation("coverage", f"{name} is 0") for name, count in counts.items() if not count]
    return Verdict(violations, counts)
