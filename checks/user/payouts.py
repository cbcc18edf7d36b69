"""Rules for payouts: a refusal that its user gets past needs the cause that it names, and rows add up."""

import math
import re
from collections import Counter

from user.books import Books, can_stop_a_group, name_of, trace
from user.program import Entry
from verdict import Violation, Violations

TAKEN_OVER = " was taken over, and pays no more"
ROW_PROBLEM = re.compile(r"^  row \d+: (.*)$", re.MULTILINE)
FORGOTTEN = "a payout made with Thistle 0.2.0 or earlier, or booked in a stalled cell"
CORRECTION = re.compile(
    f'its address was paid by (?:the payout with --id "(.*)"|({FORGOTTEN})|a payout without --id)'
)
UNCOUNTED = "of its rows may correct rows that would not be closed"
NAMED = re.compile(r'the payout with --id "(.*?)"')
OF_PAID_ROWS = "nothing to take over"
"""The refusal that a finished payout can cause."""
VEILED = "whose end a stalled cell hides"
LISTED_S = 60
"""How long after a fault a cell may still be listed as stalled."""


def id_in(arguments: list[str]) -> str:
    return next((word.removeprefix("--id=") for word in arguments if word.startswith("--id=")), "")


def corrected(error: str) -> set[str]:
    """The payouts whose rows a file was taken to correct. Empty if any row was refused for more than that."""
    matches = [CORRECTION.fullmatch(problem) for problem in ROW_PROBLEM.findall(error)]
    return {match[1] or match[2] or "" for match in matches if match} if all(matches) else set()


def takeovers(books: Books) -> Violations:
    """A payout is called taken over only if another could have ended it, and has then paid nothing."""
    for entry in (entry for entry in _runs(books) if TAKEN_OVER in entry["error"]):
        name, runs = id_in(entry["arguments"]), _runs(books, entry)
        own = [run for run in runs if id_in(run["arguments"]) == name and (name or run["code"])]
        rivals = [
            rival for rival in _takeovers_of(own, runs, _done_s(own)) if rival["start_s"] < entry["end_s"]
        ]
        if not rivals or any(run["code"] == 0 for run in own):
            yield Violation("takeover", f"{name_of(entry)} blames a takeover that cannot have ended it")
        for payment in (books.payments[row] for row in _rows(entry)):
            others = [ask for ask in payment.asks if id_in(ask["arguments"]) != name]
            if payment.paid_s < min((ask["start_s"] for ask in others), default=math.inf):
                yield Violation("takeover", f"{name_of(entry)} calls a payout taken over that has paid")


def corrections(books: Books) -> Violations:
    """New rows pass for corrections only of another sheet's rows, which a takeover can have found paid."""
    for entry in _runs(books):
        for name in corrected(entry["error"]) if _is_takeover(entry) else []:
            runs = [run for run in _runs(books, entry) if run["start_s"] < entry["end_s"]]
            blamed = [run for run in runs if _may_be_called(run, name)]
            sheets = {_rows(run) for run in blamed if not _rows(run) & _rows(entry)}
            payouts = [[run for run in blamed if _rows(run) == sheet] for sheet in sheets]
            payouts = [own for own in payouts if _payees(own[0]) & _payees(entry)]
            if not any(_takeovers_of(own, runs, math.inf) for own in payouts):
                yield Violation("takeover", f"{name_of(entry)} has no cause to blame {name!r}")
            elif not any(_takeovers_of(own, runs, _done_s(own)) for own in payouts):
                yield Violation("late_takeover", f"{name_of(entry)} takes {name!r} for cut short")


def counts(books: Books) -> Violations:
    """The payout that a takeover blames is not done, or is blamed for a paid row and has such an amount."""
    for entry in (entry for entry in _runs(books) if UNCOUNTED in entry["error"]):
        runs = [run for run in _runs(books, entry) if run["start_s"] < entry["end_s"]]
        if named := NAMED.search(entry["error"]):
            runs = [run for run in runs if _may_be_called(run, named[1])]
        sheets = {_rows(run) for run in runs} - {_rows(entry), frozenset()}
        payouts = [[run for run in runs if _rows(run) == sheet] for sheet in sheets]
        amounts = _amounts(entry) if OF_PAID_ROWS in entry["error"] else set()
        has_cause = any(_done_s(own) > entry["start_s"] or _amounts(own[0]) & amounts for own in payouts)
        if not (_is_takeover(entry) and has_cause):
            yield Violation("takeover", f"{name_of(entry)} has no payout whose rows it may correct")


def veils(books: Books) -> Violations:
    """A stalled cell is blamed only while there can be one, and only for a payout of an earlier release."""
    for entry in (entry for entry in _runs(books) if VEILED in entry["error"]):
        if not _may_meet_a_stall(books, entry) or not any(map(_is_released, _runs(books, entry))):
            yield Violation("late_takeover", f"{name_of(entry)} blames a stalled cell that can hide nothing")


def wages(books: Books) -> Violations:
    """A payout that was finished as the manual says has paid as many of each row as its file had."""
    for entry in books.answers("wages"):
        owed = Counter((memo, amount) for memo, amount in entry["about"]["owed"])
        paid = Counter((line["memo"], line["amount"]) for line in entry["answer"])
        if extra := (paid - owed).total():
            yield Violation("paid_twice", f"{name_of(entry)} shows {extra} rows too many")
        if lacking := (owed - paid).total():
            yield Violation("row_unpaid", f"{name_of(entry)} lacks {lacking} rows")


def _may_be_called(run: Entry, name: str) -> bool:
    """A payout's name is forgotten only if an earlier release ran it."""
    return _is_released(run) if name == FORGOTTEN else id_in(run["arguments"]) == name


def _is_released(run: Entry) -> bool:
    return bool(run["about"].get("released"))


def _may_meet_a_stall(books: Books, run: Entry) -> bool:
    faults = (entry for entry in books.record if entry["kind"] == "fault" and can_stop_a_group(entry))
    return any(it["start_s"] < run["end_s"] and run["start_s"] < it["end_s"] + LISTED_S for it in faults)


def _done_s(payout: list[Entry]) -> float:
    """A run that had something to remark may not have logged its report."""
    return min((run["end_s"] for run in payout if not run["code"] and not run["error"]), default=math.inf)


def _takeovers_of(payout: list[Entry], runs: list[Entry], done_s: float) -> list[Entry]:
    """The runs with leave to end it, and a row like one of its own, between its start and `done_s`."""
    began_s = min(run["start_s"] for run in payout)
    payees = {payee for run in payout for payee in _payees(run)}
    amounts = {amount for run in payout for amount in _amounts(run)}
    return [
        run
        for run in runs
        if _is_takeover(run) and id_in(run["arguments"]) != id_in(payout[0]["arguments"])
        if began_s < run["end_s"] and run["start_s"] < done_s
        if any(row["to"] in payees or row["amount"] in amounts for row in run["about"].get("pays", []))
    ]


def _runs(books: Books, beside: Entry | None = None) -> list[Entry]:
    """With `beside`, those of its owner."""
    runs = [entry for entry in books.record if entry["kind"] == "payout"]
    return [run for run in runs if not beside or run["about"]["owner"] == beside["about"]["owner"]]


def _is_takeover(run: Entry) -> bool:
    return "--ignore-unfinished" in run["arguments"]


def _rows(run: Entry) -> frozenset[str]:
    return frozenset(trace(row) for row in run["about"].get("pays", []))


def _payees(run: Entry) -> set[str]:
    return {row["to"] for row in run["about"].get("pays", [])}


def _amounts(run: Entry) -> set[int]:
    return {row["amount"] for row in run["about"].get("pays", [])}


RULES = [takeovers, corrections, counts, veils, wages]
