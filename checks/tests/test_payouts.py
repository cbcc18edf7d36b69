"""A true record of two folders' payouts that get in each other's way, broken in one way for each rule."""

from collections.abc import Callable

import pytest

from tests.test_user import Story
from user.payouts import FORGOTTEN, OF_PAID_ROWS, TAKEN_OVER, UNCOUNTED, VEILED, corrected
from user.program import KILLED, Entry

CORRECTS = (
    '1 of its rows would be paid a second time:\n  row 2: its address was paid by the payout with --id "a"\n'
)


class Rivals(Story):
    """The payout `a` is killed. Then `b`, which also pays Bob, runs with leave to take it over."""

    def __init__(self) -> None:
        super().__init__()
        self.killed = self.payout("a", KILLED)
        self.rival = self.payout("b", 0)

    def payout(self, name: str, code: int, error: str = "") -> Entry:
        pays = [{"memo": name, "to": "bob", "amount": ord(name)}]
        entry = self.add("payout", {"owner": "treasury", "pays": pays}, None if code else {}, code)
        entry.update({"arguments": [f"--id={name}", "--ignore-unfinished"], "error": error})
        return entry

    def rival_pays_another(self) -> None:
        self.rival["about"]["pays"][0].update(to="cy")

    def killed_had_paid(self) -> None:
        self.add("history", {"owner": "bob"}, [{"kind": "received", "memo": "a", "amount": 97, "key": "k"}])


NO_CAUSE: list[Callable[[Rivals], object]] = [
    lambda r: r.rival["arguments"].pop(),
    lambda r: r.rival["about"].update(owner="ann"),
    lambda r: r.rival.update({"start_s": 0, "end_s": 1}),
    lambda r: r.killed.update({"code": 0, "answer": {}}),
    Rivals.rival_pays_another,
]


@pytest.mark.parametrize("damage", [*NO_CAUSE, Rivals.killed_had_paid])
def test_a_takeover_needs_a_rival_and_pays_nothing(damage: Callable[[Rivals], object]) -> None:
    rivals = Rivals()
    rivals.payout("a", 1, TAKEN_OVER)
    assert "takeover" not in rivals.rules()
    damage(rivals)
    assert "takeover" in rivals.rules()


@pytest.mark.parametrize("damage", NO_CAUSE)
def test_a_correction_needs_a_takeover_of_what_it_corrects(damage: Callable[[Rivals], object]) -> None:
    rivals = Rivals()
    rivals.payout("a", 0)
    rivals.payout("c", 1, CORRECTS)
    assert not {"takeover", "late_takeover"} & rivals.rules()
    damage(rivals)
    assert {"takeover", "late_takeover"} & rivals.rules()


def test_a_correction_of_a_payout_that_never_ran_is_no_known_bug() -> None:
    rivals = Rivals()
    rivals.payout("c", 1, CORRECTS.replace('"a"', '"z"'))
    assert "takeover" in rivals.rules()


def test_a_file_with_a_row_that_is_paid_is_no_mere_correction() -> None:
    assert corrected(CORRECTS) == {"a"}
    assert not corrected(CORRECTS + '  row 3: the same row was paid by the payout with --id "a"')


@pytest.mark.parametrize(
    "damage",
    [lambda r: r.killed["about"].pop("released"), lambda r: r.killed.update({"code": 0, "answer": {}})],
)
def test_a_correction_of_a_forgotten_payout_needs_an_earlier_release(
    damage: Callable[[Rivals], object],
) -> None:
    rivals = Rivals()
    rivals.record[:] = [entry for entry in rivals.record if entry["kind"] != "fault"]
    rivals.killed["about"]["released"] = True
    rivals.payout("c", 1, CORRECTS.replace('the payout with --id "a"', FORGOTTEN))
    rivals.payout("a", 0)
    assert not {"takeover", "late_takeover"} & rivals.rules()
    damage(rivals)
    assert {"takeover", "late_takeover"} & rivals.rules()


@pytest.mark.parametrize(
    ("kind", "no_quorum", "can_stall"),
    [("stall", False, True), ("split", False, True), ("kill", True, True)]
    + [(kind, False, False) for kind in ("kill", "pause", "wipe", "loss", "cut-off")],
)
def test_a_stalled_cell_is_blamed_only_beside_a_fault_that_can_stop_a_group(
    kind: str, no_quorum: bool, can_stall: bool
) -> None:
    rivals = Rivals()
    rivals.record[:] = [entry for entry in rivals.record if entry["kind"] != "fault"]
    rivals.killed["about"]["released"] = True
    refused = rivals.payout("c", 1, VEILED)
    assert "late_takeover" in rivals.rules()
    fault = rivals.add("fault", {"fault": kind, "nodes": [], "no_quorum": no_quorum}, None)
    fault["start_s"] = refused["start_s"]
    assert ("late_takeover" not in rivals.rules()) == can_stall
    del rivals.killed["about"]["released"]
    assert "late_takeover" in rivals.rules()


def test_rows_are_counted_only_against_a_payout_that_is_not_done() -> None:
    rivals = Rivals()
    rivals.payout("c", 1, UNCOUNTED)
    assert "takeover" not in rivals.rules()
    rivals.killed.update({"code": 0, "answer": {}})
    assert "takeover" in rivals.rules()


@pytest.mark.parametrize("name", ["a", "b", "z"])
def test_rows_are_counted_only_against_the_payout_that_is_named(name: str) -> None:
    rivals = Rivals()
    rivals.payout("c", 1, f'{UNCOUNTED}: Some rows of the payout with --id "{name}" are paid')
    assert ("takeover" not in rivals.rules()) == (name == "a")


@pytest.mark.parametrize("doubt", [OF_PAID_ROWS, "It would close 2 unpaid rows"])
def test_an_equal_amount_excuses_only_a_refusal_for_a_paid_row(doubt: str) -> None:
    rivals = Rivals()
    rivals.killed.update({"code": 0, "answer": {}})
    refused = rivals.payout("c", 1, f"{UNCOUNTED}: {doubt}")
    assert "takeover" in rivals.rules()
    refused["about"]["pays"][0].update(amount=ord("a"))
    assert ("takeover" not in rivals.rules()) == (doubt == OF_PAID_ROWS)
