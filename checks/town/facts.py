"""Reads a record into claims about lines. The truth is what each recipient's words restore in the end."""

import math
from collections import defaultdict
from collections.abc import Iterator
from enum import Enum, auto
from typing import Any, NamedTuple

from user.program import Entry

INVOICE = "invoice:"
WALLED = "-walled"
"""Ends the name of a folder that has no UDP, and so needs a gateway."""
LIMITED = "limited"
"""Ends the name of the folder whose token has a daily limit."""
DAILY_TOKENS = 400


class Line(NamedTuple):
    payee: str
    amount: int
    memo: str


class Said(Enum):
    PAID = auto()
    """Final, and the recipient has been told."""
    TOO_LATE = auto()
    NOT_YET = auto()
    REFUSED = auto()
    """Never paid, unless a command asks again."""
    NEVER = auto()


class Claim(NamedTuple):
    entry: Entry
    amount: int
    said: Said
    key: str | None = None


def has_verdict(send: Entry) -> bool:
    return send["code"] in (0, 409, 422)


def is_command(entry: Entry) -> bool:
    return entry["arguments"][:1] == ["wallet"]


def is_old(entry: Entry) -> bool:
    return bool(entry["about"].get("released"))


def amounts(entry: Entry) -> list[int]:
    return [amount for _, amount, _ in entry["about"].get("lines", [])]


class Facts:
    def __init__(self, record: list[Entry]) -> None:
        self.record = record
        self.lines: dict[int, Line] = {}
        self.asks: defaultdict[int, list[Entry]] = defaultdict(list)
        self.terms: defaultdict[str, set[tuple[int, ...]]] = defaultdict(set)
        """What each id was asked to pay."""
        for entry in self.entries("send", "payout"):
            self.terms[entry["about"]["id"]].add(tuple(amounts(entry)))
            for line in map(Line._make, entry["about"]["lines"]):
                self.lines[line.amount] = line
                self.asks[line.amount].append(entry)
        self.payer = {amount: asks[0]["about"]["owner"] for amount, asks in self.asks.items()}
        self.asked_s = {amount: min(ask["start_s"] for ask in asks) for amount, asks in self.asks.items()}
        self.old = {amount for amount, asks in self.asks.items() if any(map(is_old, asks))}
        self.truth = {row["amount"]: row["key"] for _, row in self.receipts("truth")}
        self.claims = [claim for entry in record if amounts(entry) for claim in self._read(entry)]
        self.final_s: defaultdict[int, float] = defaultdict(lambda: math.inf)
        """When a line was first reported or shown. An earlier release's is final only once it is shown."""
        told = [(it.entry, it.amount) for it in self.saying(Said.PAID) if it.amount not in self.old]
        for entry, amount in [*told, *((entry, row["amount"]) for entry, row in self.receipts())]:
            self.final_s[amount] = min(self.final_s[amount], entry["end_s"])

    def entries(self, *kinds: str) -> list[Entry]:
        return [entry for entry in self.record if entry["kind"] in kinds]

    def answered(self, *kinds: str) -> list[Entry]:
        return [entry for entry in self.entries(*kinds) if entry["answer"] is not None]

    def saying(self, *said: Said) -> list[Claim]:
        return [claim for claim in self.claims if claim.said in said]

    def paid(self) -> list[Line]:
        return [line for line in self.lines.values() if line.amount in self.truth]

    def receipts(self, *kinds: str) -> Iterator[tuple[Entry, dict[str, Any]]]:
        for entry in self.answered(*(kinds or ("truth", "history", "events", "webhook"))):
            yield from ((entry, row) for row in rows(entry, "received"))

    def _read(self, entry: Entry) -> list[Claim]:
        code, answer, error, own = entry["code"], entry["answer"], entry["error"], amounts(entry)

        def all_are(said: Said) -> list[Claim]:
            return [Claim(entry, amount, said) for amount in own]

        is_payout = any(ask["kind"] == "payout" for ask in self.asks.get(own[0], []))
        has_rival = len(self.terms[entry["about"]["id"]]) > 1
        match entry["kind"], code:
            case "find", 0 if has_rival and answer["amount"] != sum(own):
                return all_are(Said.NEVER)
            case "send" | "find", 0:
                keys = answer.get("keys") or [answer["key"]]
                return [Claim(entry, n, Said.PAID, key) for n, key in zip(own, keys * len(own), strict=False)]
            case "send", 409:
                return all_are(Said.NEVER)
            case "send" | "find", 422:
                return all_are(Said.NEVER if '"cancelled"' in error else Said.REFUSED)
            case "send", 1 | 3 if "Nothing was paid" in error or "This command paid nothing" in error:
                return all_are(Said.REFUSED)
            case "find", 404:
                return all_are(Said.NOT_YET)
            case "cancel", 0 if not answer.get("paid"):
                return all_are(Said.REFUSED if is_payout else Said.NEVER)
            case "cancel", _ if not has_rival and (code == 0 or "too late to cancel" in error):
                return all_are(Said.TOO_LATE)
            case "payout" | "rows", _ if answer:
                said = dict.fromkeys(("paid", "already_paid", "collected"), Said.PAID)
                said |= {"uncollected": Said.TOO_LATE, "unpaid": Said.NOT_YET}
                known = (row for row in answer["results"] if row["status"] != "unknown")
                return [Claim(entry, row["amount"], said[row["status"]], row.get("key")) for row in known]
        return []


def rows(entry: Entry, kind: str) -> list[dict[str, Any]]:
    """Those of a history, or of a list of events."""
    answer = entry["answer"]
    listed = answer if isinstance(answer, list) else answer["events"]
    return [row for row in listed if row.get("kind", row.get("type")) == kind]
