"""A true record of two folders' payouts that get in each other's way, broken in one way for each rule."""

from collections.abc import Callable

import pytest

from tests.test_user import Story
from user.payouts import TOO_LATE, needs_leave
from user.program import KILLED, Entry

OWED = '1 of its rows:\n  row 2: its address is still to be paid by the payout with --id "a"\n'
HELD = '  row 2: its address is in the payout with --id "a", which was cancelled or is held\n'
PAID = '  row 2: its address was paid by the payout with --id "a"'
UNREPORTED = f"{PAID}, which no run has shown to be finished\n"
CORRECTED = f"{PAID}, which was cancelled or corrected\n"
WHILE_HELD = (
    "  0.5 tokens: its address was paid by a single payment since this payout was cancelled or held\n"
)


class Rivals(Story):
    """The payout `a`, which pays Bob, is killed."""

    def __init__(self) -> None:
        super().__init__()
        self.killed = self.payout("a", KILLED)

    def payout(self, name: str, code: int, error: str = "") -> Entry:
        pays = [{"memo": name, "to": "bob", "amount": ord(name)}]
        entry = self.add("payout", {"owner": "treasury", "pays": pays}, None if code else {}, code)
        entry.update({"arguments": [f"--id={name}"], "error": error})
        return entry

    def amend(self, code: int, error: str = "") -> Entry:
        adds = [{"memo": "a-fixed", "to": "bob", "amount": 1}]
        entry = self.add("amend", {"owner": "treasury", "drops": "a", "adds": adds}, {}, code)
        entry.update({"arguments": ["--id=a"], "error": error})
        return entry

    def killed_had_paid(self) -> None:
        self.add("history", {"owner": "bob"}, [{"kind": "received", "memo": "a", "amount": 97, "key": "k"}])


NO_CAUSE: list[Callable[[Rivals], object]] = [
    lambda r: r.killed["arguments"].pop(),
    lambda r: r.killed["about"].update(owner="ann"),
    lambda r: r.killed.update({"start_s": 98, "end_s": 99}),
    lambda r: r.killed.update({"code": 0, "answer": {}}),
    lambda r: r.killed["about"]["pays"][0].update(to="cy"),
]


@pytest.mark.parametrize("error", [OWED, HELD, UNREPORTED])
@pytest.mark.parametrize("damage", NO_CAUSE)
def test_a_payout_is_blamed_only_while_it_is_unfinished(
    error: str, damage: Callable[[Rivals], object]
) -> None:
    rivals = Rivals()
    rivals.payout("b", 1, error)
    assert "needless_refusal" not in rivals.rules()
    damage(rivals)
    assert "needless_refusal" in rivals.rules()


@pytest.mark.parametrize(("name", "error"), [("b", CORRECTED), ("a", WHILE_HELD)])
def test_only_an_amended_payout_is_called_corrected_or_held(name: str, error: str) -> None:
    rivals = Rivals()
    amendment = rivals.amend(0)
    rivals.payout(name, 1, error)
    assert "needless_refusal" not in rivals.rules()
    rivals.record.remove(amendment)
    assert "needless_refusal" in rivals.rules()


def test_a_dropped_row_is_never_paid() -> None:
    rivals = Rivals()
    rivals.amend(0)
    assert "paid_twice" not in rivals.rules()
    rivals.killed_had_paid()
    assert "paid_twice" in rivals.rules()


def test_an_amendment_is_too_late_only_for_a_row_that_is_paid() -> None:
    rivals = Rivals()
    rivals.amend(1, TOO_LATE)
    assert "needless_refusal" in rivals.rules()
    rivals.killed_had_paid()
    assert "needless_refusal" not in rivals.rules()


def test_a_file_with_a_row_that_is_paid_gets_no_leave() -> None:
    assert needs_leave(CORRECTED + WHILE_HELD)
    assert not needs_leave(CORRECTED + '  row 3: the same row was paid by the payout with --id "a"')
    assert not needs_leave(UNREPORTED)
    assert not needs_leave("")
