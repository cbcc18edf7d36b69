"""A small true record of two served copies, broken in one way for each rule."""

from collections.abc import Callable
from typing import Any

import pytest

from tests.test_user import Story
from user.answers import NOTHING_TO_SEND
from user.program import KILLED, Entry

MEMO = "invoice:17"


class Trade(Story):
    """Ann has 30, and pays Bob's invoice of 10. Her order for 25 times out, and another copy refuses it."""

    def __init__(self) -> None:
        super().__init__()
        counting, self.record = self.record[2:], self.record[:2]
        self.add("history", {"owner": "ann"}, [self.line])
        self.made = self.invoice(0, "open")
        self.order(MEMO, 10, 0, "k2")
        self.proof = {"amount": 10, "final": True}
        self.add("proof", {"owner": "ann", "order": f"{MEMO}+10"}, self.proof)
        self.event: dict[str, Any] = {"sequence": 1, "id": "e1", "type": "received"}
        self.event |= {"memo": MEMO, "amount": 10, "key": "k2"}
        paid = {"reference": "17", "received": 10, "status": "paid"}
        self.event |= {"completes_invoice": False, "invoice": paid}
        self.completion = self.event | {"sequence": 2, "id": "paid", "type": "matched", "amount": 0}
        self.completion |= {"completes_invoice": True}
        self.post, _ = (
            self.add("webhook", self.till(webhook_id=it["id"], signed=True, taken=True), {"events": [it]})
            for it in (self.event, self.completion)
        )
        self.listed = [dict(self.event), dict(self.completion)]
        self.add("events", self.till(last=True), {"events": self.listed})
        self.cut = self.add("fault", {"no_quorum": False}, None)
        self.order("big", 25, 504)
        self.order("big", 25, 422)
        self.served = self.served_balance("bob", 10)
        self.balance["spendable"] = 20
        self.history.append({"kind": "sent", "amount": 10})
        self.bobs = [{"kind": "received", "memo": MEMO, "amount": 10, "key": "k2"}]
        for entry in counting:
            self.add(entry["kind"], entry["about"], entry["answer"])
        self.add("history", {"owner": "bob", "last": True}, self.bobs)

    def till(self, **about: object) -> dict[str, Any]:
        return {"owner": "bob", "folder": "bob", **about}

    def order(self, memo: str, amount: int, code: int, key: str = "") -> Entry:
        pays = [{"memo": memo, "to": "bob", "amount": amount}]
        return self.add("send", {"owner": "ann", "pays": pays}, None if code else {"keys": [key]}, code)

    def invoice(self, received: int, status: str) -> Entry:
        answer = {"amount": 10, "received": received, "status": status, "backed_up": True}
        return self.add("invoice", self.till(reference="17"), answer)

    def served_balance(self, owner: str, spendable: int, complete: bool = True) -> dict[str, Any]:
        answer = {"spendable": spendable, "pending": 0, "frozen": 0, "complete": complete}
        self.add("served_balance", {"owner": owner}, answer)
        return answer

    def big_arrives(self) -> None:
        self.bobs.append({"kind": "received", "memo": "big", "amount": 25, "key": "k3"})

    def mere_repeat_revives_big(self) -> None:
        self.order("big", 25, 504)["about"].update(asks_again=False)
        self.big_arrives()

    def cancelled_order_arrives(self) -> None:
        self.order("late", 1, KILLED)
        self.add("cancel", {"order": "late"}, {"cancelled": True})
        self.add(
            "history", {"owner": "bob"}, [{"kind": "received", "memo": "late", "amount": 1, "key": "k4"}]
        )

    def proved_order_never_arrives(self) -> None:
        self.order("late", 1, KILLED)
        self.add("proof", {"order": "late"}, {"amount": 1, "final": True})

    def id_is_minted_twice(self) -> None:
        for folder in ("ann", "ann-copy"):
            self.add("mint", {"folder": folder}, {"id": "m1"})

    def clash(self, *codes: int) -> None:
        for number, code in enumerate(codes):
            self.order(f"side-{number}", 1, code, f"k{7 + number}")["about"].update(id="m1", may_clash=True)

    def timely_cancel_is_forgotten(self) -> None:
        self.add("cancel", {"order": "big", "is_in_time": True}, None, 504)
        self.order("big", 25, 0, "k3")

    def status_says(self, status: str) -> None:
        self.add("collection", {"orders": [PAID["order"]]}, {"results": [{"status": status}]}, 1)

    def pay_beside_listed_cell(self, is_collected: bool) -> None:
        dead = self.add("fault", {"no_quorum": False}, None)
        self.order("near", 1, 0, "k5")["about"].update(is_beside_listed_cell=True)
        self.add(
            "history", {"owner": "bob"}, [{"kind": "received", "memo": "near", "amount": 1, "key": "k5"}]
        )
        dead["end_s"] += 3 if is_collected else 1

    def standby_posts(self, event: dict[str, Any], **changes: object) -> None:
        event = event | changes
        about = self.till(folder="bob-copy", webhook_id=event["id"], signed=True, taken=True)
        self.add("webhook", about, {"events": [event]})

    def terms_are_never_told(self) -> None:
        self.listed.append(self.event | {"sequence": 3, "id": "e3", "key": "k9", "invoice": None})

    def deposit_names_no_account(self) -> None:
        self.add("account", self.till(reference="17"), {})
        self.listed[0].update(invoice=None)

    def fresh_address_repeats(self) -> None:
        for folder in ("bob", "bob-copy"):
            self.add("address", {"folder": folder}, {"address": "a1"})


PAID = {"order": f"{MEMO}+10"}
BREAKS: list[tuple[str, Callable[[Trade], object]]] = [
    ("refused_but_paid", Trade.big_arrives),
    ("refused_but_paid", Trade.mere_repeat_revives_big),
    ("refused_but_paid", Trade.cancelled_order_arrives),
    ("refused_but_paid", lambda t: t.order(MEMO, 10, 422)),
    ("refused_but_paid", lambda t: t.add("cancel", PAID, {"paid": False})),
    ("refused_but_paid", lambda t: t.add("find", PAID, None, 404)),
    ("stall", lambda t: t.record.remove(t.cut)),
    ("stall", lambda t: t.order("late", 1, 504).update({"end_s": 99})),
    ("stall", lambda t: t.add("invoice", t.till(reference="17"), None, 503).update({"end_s": 99})),
    ("balance_above", lambda t: t.served.update(spendable=11)),
    ("balance_above", lambda t: t.served.update(frozen=1)),
    ("balance_above", lambda t: t.served_balance("ann", 30)),
    ("balance_below", lambda t: t.served.update(spendable=0)),
    ("paid_twice", lambda t: t.order(MEMO, 10, 0, "k9")),
    ("paid_twice", lambda t: t.listed.append(t.event | {"sequence": 3, "id": "e2", "key": "k9"})),
    ("paid_twice", Trade.id_is_minted_twice),
    ("paid_twice", lambda t: t.clash(0, 0)),
    ("paid_twice", lambda t: t.clash(409, 409)),
    ("event_id", lambda t: t.post["about"].update(webhook_id="page-1")),
    ("event_id", lambda t: t.listed[0].update(id="e2")),
    ("event_id", lambda t: t.listed[0].update(type="sent")),
    ("event_list", lambda t: t.listed[0].update(sequence=2)),
    ("event_list", lambda t: t.listed.append(t.event | {"sequence": 3})),
    ("webhook", lambda t: t.post["about"].update(taken=False)),
    ("webhook", lambda t: t.post["about"].update(signed=False)),
    ("finality", lambda t: t.bobs.clear()),
    ("finality", Trade.proved_order_never_arrives),
    ("denial", lambda t: t.add("proof", PAID, t.proof | {"final": False})),
    ("finality", lambda t: t.proof.update(amount=11)),
    ("denial", lambda t: t.add("proof", PAID, None, 400)),
    ("denial", lambda t: t.add("proof", PAID, None, 1).update({"error": "does not have the money"})),
    ("denial", lambda t: t.status_says("uncollected")),
    ("denial", lambda t: t.status_says("unpaid")),
    ("cancel_pays", Trade.timely_cancel_is_forgotten),
    ("untold", lambda t: t.order("big", 25, 1).update({"error": NOTHING_TO_SEND})),
    ("swallowed", lambda t: t.pay_beside_listed_cell(is_collected=False)),
    ("delivery", lambda t: t.completion.update(completes_invoice=False)),
    ("delivery", lambda t: t.listed.pop()),
    ("delivery", lambda t: t.listed[0].update(completes_invoice=True)),
    ("delivery", lambda t: t.standby_posts(t.completion, id="paid-again")),
    ("delivery", Trade.deposit_names_no_account),
    ("event_id", lambda t: t.standby_posts(t.completion, id="paid-again")),
    ("event_meaning", lambda t: t.standby_posts(t.completion, completes_invoice=False)),
    ("event_meaning", lambda t: t.standby_posts(t.event, completes_invoice=True)),
    ("event_meaning", lambda t: t.standby_posts(t.event, invoice={"reference": "18"})),
    ("event_meaning", lambda t: t.standby_posts(t.completion, invoice={"reference": "17", "status": "open"})),
    ("event_meaning", lambda t: t.event["invoice"].update(received=20)),
    ("event_meaning", Trade.terms_are_never_told),
    ("event_meaning", lambda t: t.listed.append({"sequence": 3, "id": "e2", "type": "sent", "key": "k9"})),
    ("paid_twice", lambda t: t.add("wages", {"owed": [["", 1]]}, [{"memo": "", "amount": 1}] * 2)),
    ("row_unpaid", lambda t: t.add("wages", {"owed": [["", 1]] * 2}, [{"memo": "", "amount": 1}])),
    ("invoice", lambda t: t.invoice(0, "open")),
    ("invoice", lambda t: t.invoice(0, "unknown")["answer"].update(complete=True)),
    ("invoice", lambda t: t.invoice(0, "unknown")["answer"].update(amount=11)),
    ("invoice", lambda t: t.made["answer"].update(received=10, status="paid")),
    ("invoice", lambda t: t.add("invoice", t.till(reference="17"), None, 404)),
    ("invoice", lambda t: t.listed[1].update(completes_invoice=False)),
    ("money_made", lambda t: t.event.update(amount=11)),
    ("honest_burn", lambda t: t.event.update(type="lost")),
    ("key_reuse", Trade.fresh_address_repeats),
    ("progress", lambda t: t.order("big", 25, 500)),
    ("progress", lambda t: t.order("big", 25, 422).update({"error": '{"code":"burnt"}'})),
    ("progress", lambda t: t.add("mint", t.till(was_up=True), None, KILLED)),
    ("progress", lambda t: t.order("big", 25, 409)),
    ("progress", lambda t: t.order("big", 25, 404)),
    ("progress", lambda t: t.add("mint", {}, None, 404)),
    ("progress", lambda t: t.add("served_balance", {}, None, 422)),
]


@pytest.mark.parametrize(("rule", "damage"), BREAKS)
def test_a_broken_record_is_refused_by_its_rule(rule: str, damage: Callable[[Trade], object]) -> None:
    trade = Trade()
    damage(trade)
    assert rule in trade.rules()


def test_answers_that_admit_what_they_do_not_know_break_nothing() -> None:
    trade = Trade()
    trade.served_balance("ann", 30, complete=False)
    trade.invoice(0, "unknown")
    trade.status_says("unknown")
    trade.add("proof", PAID, None, 1)
    assert trade.rules() == set()


def test_a_standby_may_post_an_event_again() -> None:
    trade = Trade()
    trade.standby_posts(trade.event, sequence=7, invoice=None)
    trade.standby_posts(trade.completion, sequence=8, key="k9")
    trade.add("account", trade.till(reference="17"), {})
    assert trade.rules() == set()


def test_a_payment_beside_a_dead_cell_may_be_collected_at_once() -> None:
    trade = Trade()
    trade.pay_beside_listed_cell(is_collected=True)
    assert "swallowed" not in trade.rules()


def test_a_refused_order_may_pay_if_it_is_asked_for_again() -> None:
    trade = Trade()
    trade.order("big", 25, 0, "k3")
    assert "refused_but_paid" not in trade.rules()


def test_one_of_two_payments_under_one_id_may_pay() -> None:
    trade = Trade()
    trade.clash(0, 409)
    assert not {"paid_twice", "progress"} & trade.rules()
