"""A payment that is made after its command has exited 1 needs another request."""

import pytest

from tests.test_user import Story
from user.program import KILLED, Entry

PAID = (0, "", {"key": "k1"})
FOUND_PAID = (0, "", {"key": "k1", "repeated": True})
CUT_SHORT = (KILLED, "", None)
OPEN = (3, "outcome_unknown", None)
SHORT = (1, "insufficient_funds", None)
INVALID = (1, "invalid", None)

Ending = tuple[int, str | None, object]


def listing(code: int, status: str) -> Ending:
    return code, "payout_stopped" if code else "", {"results": [{"memo": "rent", "status": status}]}


def rules(verb: str, endings: list[Ending]) -> set[str]:
    """The story's payment, asked for by these commands in turn."""
    story = Story()
    asks: list[Entry] = []
    for number, (code, failure, answer) in enumerate(endings):
        ask = story.send.copy()
        ask.update({"kind": verb, "arguments": ["wallet", verb], "code": code, "answer": answer})
        ask.update({"start_s": 1 + number / 10, "end_s": 1.05 + number / 10})
        if failure is not None:
            ask["failure"] = failure
        asks.append(ask)
    story.record[1:2] = asks
    return story.rules()


@pytest.mark.parametrize(
    ("verb", "endings"),
    [
        ("send", [SHORT]),
        ("send", [INVALID]),
        ("send", [SHORT, FOUND_PAID]),
        ("send", [CUT_SHORT, SHORT]),
        ("send", [(1, "outcome_unknown", None), PAID]),
        ("send", [(1, "", None), PAID]),
        ("payout", [listing(1, "unknown"), listing(0, "paid")]),
        ("payout", [CUT_SHORT, listing(1, "unpaid"), listing(0, "already_paid")]),
    ],
)
def test_a_false_exit_is_caught(verb: str, endings: list[Ending]) -> None:
    assert rules(verb, endings) == {"exit_code"}


@pytest.mark.parametrize(
    ("verb", "endings"),
    [
        ("send", [OPEN]),
        ("send", [SHORT, PAID]),
        ("send", [SHORT, CUT_SHORT, FOUND_PAID]),
        ("send", [CUT_SHORT, INVALID]),
        pytest.param("send", [(1, None, None)], id="an earlier release"),
        ("payout", [listing(3, "unknown")]),
        ("payout", [listing(1, "paid")]),
        ("payout", [listing(1, "unpaid"), listing(0, "paid")]),
    ],
)
def test_a_true_exit_passes(verb: str, endings: list[Ending]) -> None:
    assert rules(verb, endings) == set()


def test_only_a_command_that_pays_may_exit_3() -> None:
    assert rules("sync", [OPEN]) == {"progress"}
