"""The rules for requests and proposals pass a true record, and catch each kind of false one."""

import pytest

from copies.firm import STAKE
from routes.rules import check
from tests.test_copies import entry
from user.program import Entry


def line(memo: str, name: str | None = None, payout: str | None = None) -> dict[str, object]:
    return {
        "kind": "sent",
        "memo": memo,
        "key": f"{memo} {payout}",
        "amount": 7,
        "id": name,
        "payout": payout,
    }


LINES = [line("sent", "sent-id"), line("row", payout="wages"), line("plan/2", payout="plan")]


def books(*more: dict[str, object]) -> dict[str, Entry]:
    stake = {"kind": "received", "amount": STAKE}
    return {
        "truth": entry("truth", [*LINES, *more]),
        "history": entry("history", [stake, *LINES, *more], last=True),
    }


def ask(kind: str, story: str, code: int, at_s: float, answer: object = None, again: bool = False) -> Entry:
    name = story if kind == "send" else f"{story}-id"
    return entry(kind, answer, code, at_s, story=story, id=name, asks_again=again)


def payout(name: str, mode: str, memos: list[str], at_s: float, code: int = 0, **about: object) -> Entry:
    status = "paid" if mode == "pay" else "unpaid"
    results = [line(memo, payout=name) | {"status": status} for memo in memos]
    about |= {"id": name, "mode": mode, "rows": dict.fromkeys(memos, 7)}
    return entry("payout", None if code else {"results": results}, code, at_s, **about)


def record() -> dict[str, Entry]:
    requests = {name: entry("request", None, story=name, id=f"{name}-id") for name in ("sent", "row", "void")}
    return requests | {
        "send": ask("send", "sent", 0, 4, {}),
        "run": payout("wages", "pay", ["row"], 4, story="row"),
        "refusal": ask("send", "void", 422, 4),
        "cancel": ask("cancel", "void", 0, 2, {"paid": False}),
        "hold": payout("plan", "hold", ["plan/1"], 0, story="plan", token="hold"),
        "amend": payout("plan", "amend", ["plan/2"], 2, story="plan", token="hold"),
        "approval": payout("plan", "pay", [], 4, story="plan", approved=["plan/2"]),
        "end": entry("end", {"paid": 1}, at_s=8, id="plan"),
        "audit": entry("audit", {"burnt_keys": 0, "unfinished": 0}),
        **books(),
    }


def too_late(expires_s: float) -> dict[str, Entry]:
    run = payout("bonus", "pay", ["void"], 6, 400, story="void")
    run["error"] = "row 1: its request has expired"
    return {"void": entry("request", None, story="void", id="void-id", expires_s=expires_s), "more": run}


EARLY_CANCEL = ask("cancel", "sent", 0, 2, {"paid": False})
TRUE: list[dict[str, Entry]] = [
    {},
    too_late(5),
    {"more": EARLY_CANCEL, "send": ask("send", "sent", 0, 4, {}, again=True)},
    {"more": ask("find", "sent", 404, 2)},
    {"more": ask("find", "row", 409, 6)},
    {"more": ask("prove", "row", 404, 6)},
    {"more": payout("plan", "amend", ["plan/3"], 6, 403, story="plan", token="hold")},
]
FALSE: list[tuple[str, dict[str, Entry]]] = [
    ("paid_twice", books(line("sent", payout="bonus"))),
    ("paid_twice", books(line("row", "row-id"))),
    ("paid_twice", books(line("row", payout="bonus"))),
    ("false_receipt", {"more": ask("send", "row", 0, 6, {})}),
    ("false_receipt", {"more": ask("send", "void", 409, 6)}),
    ("false_receipt", {"more": ask("cancel", "void", 0, 6, {"paid": True})}),
    ("false_receipt", {"more": ask("prove", "void", 0, 6, {})}),
    ("false_receipt", {"more": payout("bonus", "pay", ["void"], 6, story="void")}),
    ("false_refusal", {"more": EARLY_CANCEL}),
    ("false_refusal", {"more": ask("send", "sent", 422, 2)}),
    ("denial", {"more": ask("find", "sent", 404, 6)}),
    ("denial", {"more": ask("prove", "sent", 404, 6)}),
    ("denial", {"more": ask("find", "row", 404, 6)}),
    ("denial", {"more": ask("cancel", "row", 0, 6, {"paid": False})}),
    ("expired", {"sent": entry("request", None, story="sent", id="sent-id", expires_s=3)}),
    ("dropped_row", {"more": payout("wages", "amend", ["wages/other"], 2, story="row")}),
    ("dropped_row", {"end": entry("end", {"paid": 0}, at_s=2, id="plan")}),
    ("unapproved", {"approval": payout("plan", "pay", [], 4, story="plan", approved=["plan/1"])}),
    ("unapproved", {"more": payout("plan", "amend", ["plan/2"], 6, story="plan", token="hold")}),
    ("history", {"history": entry("history", LINES[:1], last=True)}),
    ("progress", {"more": payout("wages", "pay", [], 6, 403, story="row")}),
    ("progress", too_late(9)),
    ("coverage", {"cancel": ask("cancel", "void", 504, 2)}),
]


def broken_rules(changes: dict[str, Entry]) -> set[str]:
    return {violation.rule for violation in check([*(record() | changes).values()]).violations}


@pytest.mark.parametrize("changes", TRUE)
def test_a_true_record_passes(changes: dict[str, Entry]) -> None:
    assert broken_rules(changes) == set()


@pytest.mark.parametrize(("rule", "changes"), FALSE)
def test_a_false_record_is_caught(rule: str, changes: dict[str, Entry]) -> None:
    assert rule in broken_rules(changes)
