"""What the exit code of a command that pays promises: after 1, nothing pays its order unless asked to."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

from user.books import REFUSED, is_told_paid, name_of
from user.program import Entry

MAY_YET_PAY = 3
PAYING = frozenset({"send", "payout", "cancel"})
LOOKING = frozenset({"--dry-run", "--status"})
BINDING = ("cancelled", "expired", "insufficient_funds", "stalled")
"""After these a `send` has also stopped what earlier ones began."""

IsRow = Callable[[Mapping[str, Any]], bool]


def row_with(field: str, value: object) -> IsRow:
    return lambda row: row[field] == value


def _pays(entry: Entry) -> bool:
    return not PAYING.isdisjoint(entry["arguments"]) and LOOKING.isdisjoint(entry["arguments"])


def may_yet_pay(entry: Entry) -> bool:
    """Any other command's 3 is undocumented."""
    return entry["code"] == MAY_YET_PAY and _pays(entry)


def _is_refused(entry: Entry) -> bool:
    """Earlier releases exit 1 for every failure."""
    return entry["code"] == 1 and "failure" in entry and _pays(entry)


def _status(ask: Entry, is_row: IsRow) -> str | None:
    return next((row["status"] for row in (ask["answer"] or {}).get("results", []) if is_row(row)), None)


def _may_have_begun(ask: Entry, is_row: IsRow) -> bool:
    status = _status(ask, is_row)
    if _is_refused(ask):
        return status == "paid"
    if ask["code"] == 0 and not ask["about"].get("released"):
        return status != "already_paid" and not (ask["answer"] or {}).get("repeated")
    return (ask["kind"], ask["code"]) != ("send", REFUSED)


def broken(name: object, asks: list[Entry], is_paid: bool, is_row: IsRow) -> Iterator[str]:
    """Judges all requests for one payment. `is_row` finds it among a payout's results."""
    for refusal in filter(_is_refused, asks):
        status = _status(refusal, is_row)
        if status == "unknown" or refusal["failure"] in ("", "outcome_unknown"):
            yield f"{name_of(refusal)} exited 1, and does not say that {name} has ended"
        if not is_paid or status in ("paid", "already_paid") or is_told_paid(refusal):
            continue
        binds = status == "unpaid" or (refusal["kind"] == "send" and refusal["failure"] in BINDING)
        if not any(
            not binds or ask["end_s"] > refusal["start_s"] or ask["about"].get("released")
            for ask in asks
            if _may_have_begun(ask, is_row)
        ):
            yield f"{name_of(refusal)} exited 1, and {name} was paid although nothing else asked for it"
