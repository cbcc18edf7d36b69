"""The rules for the copies of one wallet pass a true record, and catch each kind of false one."""

from collections.abc import Callable

import pytest

from copies.firm import STAKE
from copies.places import is_in, places_of, share_of
from copies.rules import check
from user.program import Entry

LINE = {"kind": "sent", "type": "sent", "memo": "rent", "key": "k", "amount": 7}
INCOME = {"kind": "received", "type": "received", "memo": "invoice:a", "key": "i", "amount": STAKE + 30}
COMPLETION = {
    "id": "paid-a",
    "type": "matched",
    "completes_invoice": True,
    "invoice": {"reference": "a", "amount": 30},
}
BALANCE = {"spendable": STAKE + 23, "pending": 0, "frozen": 0, "complete": True}


def entry(kind: str, answer: object, code: int = 0, at_s: float = 0, **about: object) -> Entry:
    about |= {"owner": "firm", "folder": "firm"}
    return Entry(
        kind=kind, about=about, start_s=at_s, end_s=at_s + 1, arguments=[], code=code, answer=answer, error=""
    )


def record() -> dict[str, Entry]:
    return {
        "send": entry("send", {}, id="rent", amount=7),
        "cancel": entry("cancel", {"paid": False}, id="regret"),
        "bill": entry("bill", {}, reference="a", amount=30),
        "part": entry("part", {}, to="firm", reference="a", part=0, amount=30),
        "truth": entry("truth", [LINE]),
        "sync": entry("sync", BALANCE, last=True),
        "history": entry("history", [LINE, INCOME], last=True),
        "events": entry("events", {"events": [LINE, INCOME, COMPLETION]}, at_s=9, last=True),
        "balance": entry("balance", BALANCE, at_s=5),
        "audit": entry("audit", {"burnt_keys": 0, "unfinished": 0}),
    }


def events(*more: object) -> Entry:
    return entry("events", {"events": [LINE, INCOME, *more]}, at_s=9, last=True)


def failed_send(code: int) -> Entry:
    send = entry("send", None, code, id="rent", amount=7)
    send.update({"arguments": ["send"], "failure": "stalled" if code == 1 else "outcome_unknown"})
    return send


def slow(request: Entry) -> Entry:
    request["end_s"] += 5
    return request


def test_a_true_record_passes() -> None:
    assert check([*record().values()]).violations == []


def test_a_send_that_exits_3_may_be_paid() -> None:
    assert check([*(record() | {"send": failed_send(3)}).values()]).violations == []


@pytest.mark.parametrize(
    ("rule", "name", "make"),
    [
        ("paid_twice", "truth", lambda: entry("truth", [LINE, LINE | {"key": "other"}])),
        ("false_refusal", "cancel", lambda: entry("cancel", {"paid": False}, id="rent")),
        ("false_refusal", "more", lambda: entry("send", None, 422, id="rent", amount=7)),
        ("false_receipt", "cancel", lambda: entry("cancel", {"paid": True}, id="regret")),
        ("false_receipt", "more", lambda: entry("send", {}, id="rent", amount=8)),
        ("false_receipt", "more", lambda: entry("send", None, 409, id="rent", amount=7)),
        ("exit_code", "send", lambda: failed_send(1)),
        ("denial", "more", lambda: entry("find", None, 404, at_s=2, id="rent")),
        ("row_unpaid", "more", lambda: entry("payout", {}, id="wages", rows={"wages/0": 1})),
        ("invoice", "events", events),
        ("invoice", "events", lambda: events(COMPLETION, COMPLETION)),
        ("invoice", "more", lambda: events(COMPLETION | {"id": "another"})),
        ("invoice", "more", lambda: entry("bill", {}, reference="a", amount=20)),
        ("honest_burn", "audit", lambda: entry("audit", {"burnt_keys": 1, "unfinished": 0})),
        ("balance", "sync", lambda: entry("sync", BALANCE | {"spendable": STAKE}, last=True)),
        ("balance", "balance", lambda: entry("balance", BALANCE | {"spendable": STAKE + 30}, at_s=5)),
        ("history", "history", lambda: entry("history", [INCOME], last=True)),
        ("turn", "cancel", lambda: slow(entry("cancel", {"paid": False}, id="regret"))),
        ("progress", "more", lambda: entry("bill", None, 503, reference="b", amount=1, must_work=True)),
        ("guess", "more", lambda: entry("find", None, 404, id="unheard", is_blind=True)),
        ("guess", "more", lambda: entry("balance", BALANCE, is_blind=True)),
    ],
)
def test_a_false_record_is_caught(rule: str, name: str, make: Callable[[], Entry]) -> None:
    entries = record() | {name: make()}
    assert rule in {violation.rule for violation in check([*entries.values()]).violations}


def test_cells_hold_the_addresses_that_their_names_say() -> None:
    assert is_in("00110", ["1*", "0x1*"]) and not is_in("00010", ["1*", "0x1*"])
    assert share_of(["1*", "0x1*"]) == 0.75


def test_homes_lie_in_three_quarters_and_inboxes_in_two_halves() -> None:
    base_point = "58" + "66" * 31
    places = places_of(f"thistleview2:{'01' * 32}{base_point}", bytes(32))
    assert len({home[:2] for home in places.homes}) == 3 and places.inbox[0] != places.spare[0]
