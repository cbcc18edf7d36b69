"""Each rule catches a violation that is planted in a clean record. The plants fit real ones too."""

import copy
from collections.abc import Callable
from typing import Any

import pytest

from town.facts import DAILY_TOKENS, LIMITED, Facts, amounts, is_command, rows
from town.rules import RULES, check
from user.fleet import SUPPLY_TOKENS
from user.program import Entry

Record = list[Entry]


def clean() -> Record:
    record: Record = []

    def add(kind: str, answer: object, **about: object) -> None:
        at_s = 10.0 * len(record)
        about = {"owner": "shop", "folder": "shop"} | about
        record.append(
            Entry(
                kind=kind,
                about=about,
                start_s=at_s,
                end_s=at_s + 1,
                arguments=[kind],
                code=0,
                answer=copy.deepcopy(answer),
                error="",
            )
        )

    lines = [("shop", 5, "invoice:r"), ("shop", 6, "invoice:r")]
    got = [
        {"kind": "received", "amount": amount, "memo": memo, "key": f"k{amount}"} for _, amount, memo in lines
    ]
    events = [{**row, "type": "received", "id": row["key"], "completes_invoice": False} for row in got]
    events.append(
        {"type": "matched", "id": "paid", "amount": 0, "memo": "invoice:r", "completes_invoice": True}
    )
    listed = {"events": [{**event, "sequence": number} for number, event in enumerate(events, 1)]}
    add("send", {"keys": ["k5", "k6"]}, owner="firm", folder="firm", id="a", lines=lines)
    add("invoice", {"memo": "invoice:r", "received": 11, "status": "paid"}, reference="r", amount=11)
    add("proof", {"amount": 5, "memo": "invoice:r", "final": True}, key="k5")
    add("webhook", listed, taken=True, signed=True)
    add("events", listed, last=True)
    add("sync", {"complete": True, "spendable": 11, "pending": 0, "frozen": 0}, last=True)
    add("history", got, last=True, synced_s=record[-1]["start_s"])
    add("history", [{**row, "kind": "sent"} for row in got], owner="firm", last=True, synced_s=0)
    add("truth", got, last=True)
    add("verify", {"coins": [{"standing": "sound"}], "faults": []}, last=True)
    zeros = dict.fromkeys(["destroyed", "unverified_value", "unfinished", "burnt_keys", "faults"], 0)
    add("audit", {**zeros, "unspent": SUPPLY_TOKENS * 10**6}, last=True)
    return record


def last(record: Record, kind: str, fits: Callable[[Entry], object] = bool) -> Entry:
    return [it for it in record if it["kind"] == kind and it["answer"] and fits(it)][-1]


def batch(record: Record) -> Entry:
    return last(record, "send", lambda it: amounts(it)[1:] and not is_command(it))


def truth_of(record: Record) -> tuple[list[Any], dict[str, Any]]:
    """The list and the row that have the batch's first line."""
    amount = amounts(batch(record))[0]
    return next((it["answer"], row) for it, row in Facts(record).receipts("truth") if row["amount"] == amount)


def afterwards(record: Record, kind: str, code: int, answer: object = None, **about: object) -> Entry:
    """A later answer about the batch."""
    entry = copy.deepcopy(batch(record))
    entry.update({"kind": kind, "code": code, "answer": answer, "about": entry["about"] | about})
    entry.update({"start_s": entry["end_s"] + 1, "end_s": entry["end_s"] + 2})
    record.append(entry)
    return entry


def pay_more(record: Record, amount: int, **about: object) -> None:
    truth = last(record, "truth")
    afterwards(record, "send", 504, lines=[(truth["about"]["owner"], amount, "planted")], **about)
    truth["answer"].append({"kind": "received", "amount": amount, "memo": "planted", "key": "planted"})


def double(listed: list[Any], row: dict[str, Any]) -> None:
    listed.append({**row, "key": "planted"})


def completion(record: Record) -> dict[str, Any]:
    events = last(record, "events", lambda it: it["about"].get("last"))["answer"]["events"]
    event: dict[str, Any] = next(it for it in events if it["completes_invoice"])
    return event


PLANTS: dict[str, Callable[[Record], object]] = {
    "paid_once": lambda it: double(*truth_of(it)),
    "single_use_keys": lambda it: truth_of(it)[1].update(key=batch(it)["answer"]["keys"][1]),
    "nothing_invented": lambda it: truth_of(it)[1].update(memo="another"),
    "nothing_lost": lambda it: list.remove(*truth_of(it)),
    "recipient_told": lambda it: rows(last(it, "history", lambda e: rows(e, "received")), "received")[
        0
    ].clear(),
    "one_payment_an_id": lambda it: pay_more(it, 10**6),
    "all_or_none": lambda it: list.remove(*truth_of(it)),
    "cancels_hold": lambda it: afterwards(it, "cancel", 0, {"paid": False}),
    "true_exits": lambda it: batch(it).update({"arguments": ["send"], "code": 1, "failure": "conflict"}),
    "refusals_hold": lambda it: afterwards(it, "send", 422).update({"start_s": -2, "end_s": -1}),
    "no_denial": lambda it: afterwards(it, "find", 404),
    "true_balances": lambda it: (sync := last(it, "sync")["answer"]).update(spendable=sync["spendable"] + 1),
    "copies_agree": lambda it: rows(last(it, "history"), "sent")[0].clear(),
    "true_proofs": lambda it: last(it, "proof")["about"].update(to="stranger"),
    "true_invoices": lambda it: last(it, "invoice", lambda e: e["answer"]["status"] == "paid")[
        "answer"
    ].update(status="open", received=0),
    "one_completion": lambda it: completion(it).update(completes_invoice=False),
    "steady_events": lambda it: completion(it).update(id="another"),
    "webhooks_arrive": lambda it: completion(it).update(id="never posted"),
    "daily_limit": lambda it: pay_more(it, (DAILY_TOKENS + 1) * 10**6, id="planted", folder=LIMITED),
    "sound_supply": lambda it: (audit := last(it, "audit")["answer"]).update(unspent=audit["unspent"] + 1),
    "sound_coins": lambda it: last(it, "verify")["answer"]["coins"][0].update(standing="burnt"),
    "no_guess": lambda it: afterwards(it, "fault", 0, fault="kill", no_quorum=True).update({"start_s": -1}),
    "repaired": lambda it: afterwards(it, "repair", 0, node=1).update({"start_s": 0, "end_s": 601}),
    "progress": lambda it: afterwards(it, "send", 500),
}


def test_a_clean_record_passes() -> None:
    assert not check(clean()).violations


@pytest.mark.parametrize("rule", [rule.__name__ for rule in RULES])
def test_a_planted_violation_is_caught(rule: str) -> None:
    PLANTS[rule](record := clean())
    assert rule in {violation.rule for violation in check(record).violations}


def test_a_run_that_missed_its_subject_fails() -> None:
    assert [it.rule for it in check(clean(), ("paid_by_gateway",)).violations] == ["coverage"]
