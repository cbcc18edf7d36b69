"""A small true record of commands, broken in one way for each rule."""

from collections.abc import Callable
from typing import Any

import pytest

from user.check import check
from user.program import Entry


class Story:
    """The treasury pays Ann 30 of its 100."""

    def __init__(self) -> None:
        self.record: list[Entry] = []
        self.add("genesis", {"owner": "treasury", "amount": 100}, None)
        self.send = self.pay("k1")
        self.line = {"kind": "received", "memo": "rent", "amount": 30, "key": "k1"}
        self.history = self.add("history", {"owner": "ann", "last": True}, [self.line])["answer"]
        self.balance = {"spendable": 30, "pending": 0, "complete": True}
        self.add("balance", {"owner": "ann", "last": True}, self.balance)
        self.audit = {"faults": [], "unspent": 100, "destroyed": 0, "unfinished": 0, "burnt_keys": 0}
        self.audit |= {"unverified": [], "unverified_value": 0, "spends": 2}
        self.add("audit", {"last": True}, self.audit)

    def add(self, kind: str, about: dict[str, Any], answer: object, code: int = 0) -> Entry:
        at_s = len(self.record)
        entry = Entry(
            kind=kind,
            about=about,
            start_s=at_s,
            end_s=at_s + 0.5,
            arguments=[],
            code=code,
            answer=answer,
            error="",
        )
        self.record.append(entry)
        return entry

    def audit_in_split(self, for_s: float, unverified_value: int, code: int = 1) -> None:
        self.add("fault", {"fault": "split", "no_quorum": False}, None)["end_s"] += for_s
        answer = self.audit | {"unspent": 60, "unverified": ["01*"], "unverified_value": unverified_value}
        self.add("audit", {}, answer, code)["end_s"] += 30

    def quick_audit(self, after_s: float) -> None:
        """It begins `after_s` into a split of 55 s."""
        self.audit_in_split(55, 40)
        self.record[-1].update({"start_s": (at_s := self.record[-2]["start_s"] + after_s), "end_s": at_s + 1})

    def audit_in_relapse(self, calm_s: float) -> None:
        """It ends 25 s into a split that began `calm_s` after one of 55 s."""
        self.quick_audit(24)
        end_s = self.record[-2]["start_s"] - calm_s
        self.record.insert(0, {**self.record[-2], "start_s": end_s - 55, "end_s": end_s})

    def pay(self, key: str) -> Entry:
        pays = [{"memo": "rent", "to": "ann", "amount": 30}]
        return self.add("send", {"owner": "treasury", "pays": pays}, {"key": key})

    def network_file(self, **about: object) -> None:
        true = {"path": "n", "seeds": [*"abcdefg"], "members": [*"abcde"], "former": [*"fg"]}
        self.add("network_file", true | {"must_be_fresh": True, "lost_names": []} | about, None)

    def rules(self) -> set[str]:
        return {violation.rule for violation in check(self.record).violations}


BREAKS: list[tuple[str, Callable[[Story], object]]] = [
    ("paid_twice", lambda s: s.pay("k2")),
    ("paid_twice", lambda s: s.history.append(s.line)),
    ("paid_twice", lambda s: s.add("send", {"must_fail": True}, {})),
    ("money_made", lambda s: s.line.update(amount=31)),
    ("money_made", lambda s: s.balance.update(spendable=31)),
    (
        "money_made",
        lambda s: s.add("sync", {"owner": "treasury"}, s.balance | {"spendable": 71, "unfinished": 0}),
    ),
    ("money_lost", lambda s: s.history.clear()),
    ("money_lost", lambda s: s.balance.update(spendable=29)),
    ("money_lost", lambda s: s.audit.update(unspent=99, destroyed=1)),
    ("history", lambda s: s.history.append({"kind": "sent", "amount": 1})),
    ("supply", lambda s: s.audit.update(unspent=101)),
    ("supply", lambda s: s.audit.update(unspent=60, unverified_value=40)),
    ("supply", lambda s: s.audit_in_split(55, 41)),
    ("supply", lambda s: s.audit_in_split(5, 40)),
    ("supply", lambda s: s.audit_in_split(55, 40, code=0)),
    ("supply", lambda s: s.quick_audit(25)),
    ("supply", lambda s: s.quick_audit(76)),
    ("supply", lambda s: s.audit_in_relapse(21)),
    ("denial", lambda s: s.add("audit", {}, s.audit | {"spends": 1})),
    ("honest_burn", lambda s: s.audit.update(burnt_keys=1)),
    ("quorum", lambda s: s.add("fault", {"no_quorum": True}, None).update({"start_s": 0.7})),
    ("progress", lambda s: s.add("sync", {}, None, code=101)),
    ("progress", lambda s: s.add("sync", {}, None, code=-9).update({"end_s": 999})),
    ("progress", lambda s: s.record.pop()),
    ("progress", lambda s: s.add("send", {"must_succeed": True}, None, code=1)),
    ("progress", lambda s: s.add("balance", {}, None, code=1)),
    ("exit_code", lambda s: s.add("sync", {"owner": "ann"}, s.balance | {"complete": False})),
    ("false_seed", lambda s: s.network_file(former=["f"])),
    ("stale_file", lambda s: s.network_file(members=[*"abcd"], former=[*"efg"])),
    ("stale_file", lambda s: s.network_file(lost_names=["h"])),
]


@pytest.mark.parametrize(("rule", "damage"), BREAKS)
def test_a_broken_record_is_refused_by_its_rule(rule: str, damage: Callable[[Story], object]) -> None:
    story = Story()
    damage(story)
    assert rule in story.rules()


def test_a_file_with_five_members_is_fresh() -> None:
    story = Story()
    story.network_file()
    assert story.rules() == set()


def test_a_repeat_that_names_the_same_key_breaks_nothing() -> None:
    story = Story()
    story.pay("k1")
    assert story.rules() == set()


def test_a_cell_that_stalls_again_at_once_is_still_listed() -> None:
    story = Story()
    story.audit_in_relapse(19)
    assert story.rules() == set()


def test_an_audit_may_leave_out_what_a_long_partition_hides() -> None:
    story = Story()
    story.audit_in_split(55, 40)
    story.quick_audit(54)
    assert story.rules() == set()
