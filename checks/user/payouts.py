"""Rules for payouts: a refusal that its user gets past needs the cause that it names, and rows add up."""

import math
import re
from collections import Counter

from user.books import Books, name_of
from user.program import Entry
from verdict import Violation, Violations

ROW_PROBLEM = re.compile(r"^  (?:row \d+|[\d.]+ tokens[^:]*): (.*)$", re.MULTILINE)
_OTHER = 'the payout with --id "(.*)"'
OWED = re.compile(
    f"its address is (?:still to be paid by {_OTHER}|in {_OTHER}, which was cancelled or is held)"
)
UNREPORTED = re.compile(f"its address was paid by {_OTHER}, which no run has shown to be finished")
CORRECTED = re.compile(f"its address was paid by {_OTHER}, which was cancelled or corrected")
WHILE_HELD = re.compile("its address was paid by (.*) since this payout was cancelled or held")
TOO_LATE = "What is paid cannot be changed"
UNKNOWN = "does not exist"
NEEDS_FILE = "Give its whole file"
NEEDS_UPGRADE = "`wallet upgrade`"
DIGEST_ID = "file-"
"""How the id begins that a file with none is given."""


def id_in(arguments: list[str]) -> str:
    return next((word.removeprefix("--id=") for word in arguments if word.startswith("--id=")), "")


def blamed(error: str, problem: re.Pattern[str]) -> set[str]:
    """The payouts that the refusal names for this kind of problem."""
    matches = map(problem.fullmatch, ROW_PROBLEM.findall(error))
    return {match[match.lastindex or 0] for match in matches if match}


def needs_leave(error: str) -> bool:
    """Whether its rows are refused only for a correction, which its user knows of."""
    problems = ROW_PROBLEM.findall(error)
    return bool(problems) and all(CORRECTED.fullmatch(it) or WHILE_HELD.fullmatch(it) for it in problems)


def unfinished(books: Books) -> Violations:
    """A payout is called unfinished only between its start and its end, and by a run that shares a payee."""
    for entry in _runs(books):
        for problem, is_paid_enough in ((OWED, True), (UNREPORTED, False)):
            for name in blamed(entry["error"], problem):
                own = _runs_of(books, name, entry)
                # A run that had something to remark may not have logged its report.
                ends = [run for run in own if _has_paid_all(run) and (is_paid_enough or not run["error"])]
                is_done = not name.startswith(DIGEST_ID) and any(
                    it["end_s"] < entry["start_s"] for it in ends
                )
                if is_done or not _payees(own) & _payees(_runs_of(books, id_in(entry["arguments"]), entry)):
                    yield Violation("needless_refusal", f"{name_of(entry)} has no cause to blame {name!r}")


def corrections(books: Books) -> Violations:
    """Only a payout that somebody has amended or held is called corrected or held."""
    for entry in _runs(books):
        held = {id_in(entry["arguments"])} if blamed(entry["error"], WHILE_HELD) else set()
        for name in blamed(entry["error"], CORRECTED) | held:
            if not any(run["kind"] == "amend" for run in _runs_of(books, name, entry)):
                yield Violation("needless_refusal", f"{name_of(entry)} takes {name!r} for corrected")


def amendments(books: Books) -> Violations:
    """A row that an amendment has dropped is never paid, and one that it came too late for is."""
    for entry in (entry for entry in books.record if "drops" in entry["about"]):
        is_paid = books.payments[entry["about"]["drops"]].paid_s < math.inf
        if is_paid and entry["code"] == 0:
            yield Violation("paid_twice", f"{name_of(entry)} has dropped a row that is paid")
        if not is_paid and TOO_LATE in entry["error"]:
            yield Violation("needless_refusal", f"{name_of(entry)} calls a row paid that never is")


def wages(books: Books) -> Violations:
    """A payout that was finished as the manual says has paid as many of each row as its file had."""
    for entry in books.answers("wages"):
        owed = Counter((memo, amount) for memo, amount in entry["about"]["owed"])
        paid = Counter((line["memo"], line["amount"]) for line in entry["answer"])
        if extra := (paid - owed).total():
            yield Violation("paid_twice", f"{name_of(entry)} shows {extra} rows too many")
        if lacking := (owed - paid).total():
            yield Violation("row_unpaid", f"{name_of(entry)} lacks {lacking} rows")


def _runs(books: Books) -> list[Entry]:
    return [entry for entry in books.record if entry["kind"] in ("payout", "amend", "finish")]


def _runs_of(books: Books, name: str, beside: Entry) -> list[Entry]:
    """Those under this id, of the same owner, that began before `beside` ended."""
    ids = {name, ""} if name.startswith(DIGEST_ID) else {name}
    return [
        run
        for run in _runs(books)
        if run["about"]["owner"] == beside["about"]["owner"]
        if id_in(run["arguments"]) in ids and run["start_s"] < beside["end_s"]
    ]


def _has_paid_all(run: Entry) -> bool:
    return run["code"] == 0 and run["kind"] != "amend"


def _payees(runs: list[Entry]) -> set[str]:
    return {row["to"] for run in runs for key in ("pays", "adds") for row in run["about"].get(key, [])}


RULES = [unfinished, corrections, amendments, wages]
