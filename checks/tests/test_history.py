"""A small true history, broken in one way for each rule."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from nacl.signing import SigningKey

from history import formats, outages
from history.check import check
from history.events import History, HistoryError
from history.quorums import FOUNDING_STAGE

Event = dict[str, Any]
SECRETS = {key.verify_key.encode().hex(): key for key in (SigningKey(bytes([n]) * 32) for n in range(16))}
PAYER, PAYEE, SETTLED, OTHER, JOINER, *NODES = SECRETS
GENESIS = {"charter": "11" * 32, "root": formats.output_root([(PAYER, 100), (JOINER, 1)])[0]}
NETWORK = formats.network_id(GENESIS["charter"], GENESIS["root"], 101)
POSITIONS = {node: formats.position(node) for node in NODES}


def sign(key: str, digest: str) -> str:
    return SECRETS[key].sign(bytes.fromhex(digest)).signature.hex()


def nearest(key: str) -> list[str]:
    return sorted(NODES, key=lambda node: POSITIONS[node] ^ formats.position(key))


class Story:
    """PAYER pays PAYEE, who settles as in release 0.4.0. Both spends are read back."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.add("network", version=1, network=NETWORK, f=2, supply=101, genesis=GENESIS)
        self.add("end", at_us=10**9)
        for node in NODES:
            self.add("roster", at_us=0, node=node, position=POSITIONS[node], stage=FOUNDING_STAGE)
        self.pay = self.write(PAYER, None, (PAYEE, 100), 100)
        self.settle = self.write(PAYEE, self.pay, (SETTLED, 100), 200)
        self.credit = self.add("credit", at_us=300, wallet=1, key=PAYEE, amount=100)
        self.read(PAYER, 900, "valid", tx=self.pay["tx"])
        self.read(PAYEE, 900, "valid", tx=self.settle["tx"])

    def add(self, event: str, **fields: object) -> Event:
        self.events.append({"event": event, **fields})
        return self.events[-1]

    def write(self, key: str, parent: Event | None, output: formats.Output, at_us: int) -> Event:
        parents = [parent["key"]] if parent else []
        lead = parent["key"] if parent else None
        tx = formats.transaction_id(NETWORK, [(key, lead, 0, 100)], formats.output_root([output]))
        coin = {"source": parent and parent["tx"], "parents": parents, "index": 0, "amount": 100}
        coin["path"] = None if parent else [formats.output_root([(JOINER, 1)])]
        write = self.add("write", start_us=at_us, end_us=at_us + 20, key=key, tx=tx, honest=True, coin=coin)
        write |= {"inputs": [(key, 100)], "sources": [(lead, 0)], "outputs": [output], "result": "committed"}
        write["signature"] = sign(key, formats.spend_digest(NETWORK, tx))
        self.certify(write, nearest(key)[:7])
        return write

    def group(self, nodes: list[str]) -> str:
        members = [(node, FOUNDING_STAGE) for node in nodes]
        return str(self.add("group", id=formats.group_id(members), members=members)["id"])

    def certify(self, write: Event, nodes: list[str], without: int | None = None) -> None:
        group = self.group(nodes)
        name = group if without is None else f"{int(group, 16) ^ 1 << 24 + without:064x}"
        key, tx, path = write["key"], write["tx"], [formats.VOUCH] * write.get("has_settle", False)
        address = formats.address(key) if write["event"] == "write" else formats.lock_address(key, tx)
        digest = formats.acknowledgement_digest(NETWORK, address, tx, name, FOUNDING_STAGE, path)
        acks = [
            {"node": n, "stage": FOUNDING_STAGE, "name": name, "path": path, "signature": sign(n, digest)}
            for n in nodes
        ]
        write["certificate"] = {"at_us": write["start_us"] + 10, "group": group, "acknowledgements": acks[:5]}

    def read(self, key: str, at_us: int, result: str, **fields: object) -> None:
        self.add("read", start_us=at_us, end_us=at_us + 5, key=key, result=result, **fields)

    def conflict(self, at_us: int) -> Event:
        second = self.write(PAYER, None, (OTHER, 100), at_us)
        second |= {"certificate": None, "result": "unknown", "honest": False}
        return second

    def burn(self, at_us: int) -> None:
        proof = [(write["tx"], write["signature"]) for write in (self.pay, self.conflict(at_us - 30))]
        self.read(PAYER, at_us, "burnt", proof=proof)
        self.add("burn", key=PAYER, from_us=at_us - 30, until_us=at_us, done=True)

    def acknowledgements(self) -> list[Event]:
        return list(self.pay["certificate"]["acknowledgements"])

    def fault(self, kind: str, at_us: int, nodes: list[str]) -> None:
        self.add("fault", at_us=at_us, kind=kind, nodes=nodes)

    def rules(self, trace: list[Event] | None = None) -> set[str]:
        verdict = check(History(map(json.dumps, self.events)), map(json.dumps, trace) if trace else None)
        return {violation.rule for violation in verdict.violations}


def omit_a_joiner_that_the_signers_know(story: Story) -> None:
    story.fault("join", 1, [JOINER])
    story.add("roster", at_us=1, node=JOINER, position=formats.position(PAYEE), stage=FOUNDING_STAGE + 2)
    certificate = story.pay["certificate"]
    members = [(node, FOUNDING_STAGE) for node in nearest(PAYEE)[:6]] + [(JOINER, FOUNDING_STAGE + 2)]
    certificate["group"] = story.add("group", id=formats.group_id(members), members=members)["id"]
    certificate["acknowledgements"] = story.settle["certificate"]["acknowledgements"]
    assert any(
        f"{PAYEE} leaves out {JOINER}" in str(v)
        for v in check(History(map(json.dumps, story.events))).violations
    )


def burn_slowly(story: Story) -> None:
    story.burn(1000)
    story.events[-1]["until_us"] = 61_000_000


def add_incomplete_audit(story: Story, cells: list[tuple[str, bool]]) -> None:
    story.add("audit", done=True, sound=False, spends=2, spends_known=2, unverified=cells)


@pytest.mark.parametrize(
    ("killed", "restarted", "rules"),
    [
        ([4, 5, 6], [], set()),
        ([], [], {"supply"}),
        ([0, 1], [], {"supply"}),
        ([5, 6, 7], [], {"supply"}),
        ([0, 1, 2], [2], {"supply"}),
    ],
)
def test_an_audit_may_leave_out_only_a_cell_that_the_recorded_faults_have_stalled(
    killed: list[int], restarted: list[int], rules: set[str]
) -> None:
    story = Story()
    story.fault("kill", 2000, [nearest(OTHER)[place] for place in killed])
    story.fault("restart", 3000, [nearest(OTHER)[place] for place in restarted])
    add_incomplete_audit(story, [(f"{formats.position(OTHER) >> 40:024b}*", True)])
    assert story.rules() == rules


BREAKS: list[tuple[str, Callable[[Story], object]]] = [
    ("certificate", lambda s: s.pay.update(certificate=None)),
    ("certificate", lambda s: s.pay["certificate"].update(acknowledgements=s.acknowledgements()[:1] * 5)),
    ("certificate", lambda s: s.acknowledgements()[0].update(signature=s.pay["signature"])),
    ("certificate", lambda s: s.pay.update(certificate=s.settle["certificate"])),
    ("certificate", lambda s: s.certify(s.pay, nearest(PAYER)[:7], without=4)),
    ("group", lambda s: s.certify(s.pay, nearest(PAYER)[1:8])),
    ("group", lambda s: s.certify(s.pay, nearest(PAYER)[:5])),
    ("group", lambda s: s.certify(s.pay, [*nearest(PAYER)[:6], JOINER])),
    ("group", lambda s: s.fault("join", 500, nearest(PAYER)[:1])),
    ("group", lambda s: s.read(PAYER, 950, "valid", tx=s.pay["tx"], group=s.group(nearest(PAYER)[1:8]))),
    ("group", omit_a_joiner_that_the_signers_know),
    ("supply", lambda s: s.add("audit", done=True, sound=False, spends=2, spends_known=2)),
    ("supply", lambda s: add_incomplete_audit(s, [("00*", True), ("11*", False)])),
    ("forged_seat", lambda s: s.add("roster", at_us=5, node=JOINER, position=1, stage=FOUNDING_STAGE + 1)),
    ("quorum", lambda s: s.fault("kill", 50, nearest(PAYER)[:1])),
    ("quorum", lambda s: s.fault("partition", 50, nearest(PAYER)[:2])),
    ("quorum", lambda s: s.fault("pause", 800, nearest(PAYER)[:3])),
    ("incarnation", lambda s: s.fault("wipe", 150, NODES)),
    ("premise", lambda s: s.fault("lie", 50, nearest(PAYER)[:3])),
    ("durability", lambda s: s.read(PAYEE, 500, "absent")),
    ("durability", lambda s: s.read(PAYEE, 500, "pending", tx=s.pay["tx"])),
    ("durability", lambda s: s.read(PAYER, 500, "unsaved", tx=s.pay["tx"])),
    ("double_spend", lambda s: s.write(PAYER, None, (OTHER, 100), 400)),
    ("double_spend", lambda s: s.add("saved", at_us=500, key=PAYER, tx=s.conflict(400)["tx"])),
    ("honest_burn", lambda s: s.conflict(400).update(honest=True)),
    ("burn", lambda s: s.conflict(400)),
    ("burn", lambda s: s.burn(500)),
    ("burn", burn_slowly),
    ("burn", lambda s: s.read(PAYER, 999, "burnt", proof=[(s.pay["tx"], s.pay["signature"])] * 2)),
    ("parents", lambda s: s.burn(190)),
    ("parents", lambda s: s.pay.update(start_us=250)),
    ("parents", lambda s: s.settle["coin"].update(parents=[])),
    ("parents", lambda s: s.add("verify", end_us=50, tx=s.pay["tx"], parents=[PAYER], valid=True)),
    ("id", lambda s: s.events[0].update(genesis=GENESIS | {"charter": "22" * 32})),
    ("id", lambda s: s.settle.update(outputs=[(OTHER, 100)])),
    ("id", lambda s: s.settle.update(outputs=None, root=formats.output_root([(OTHER, 100)]))),
    ("id", lambda s: s.settle.update(outputs=[], ticket="22" * 32)),
    ("id", lambda s: s.settle.update(sources=[(PAYER, 1)])),
    ("id", lambda s: s.settle["coin"].update(index=1)),
    ("id", lambda s: s.pay["coin"].update(path=[])),
    ("id", lambda s: s.write(OTHER, None, (JOINER, 100), 400)),
    ("supply", lambda s: s.events[0].update(supply=99)),
    ("supply", lambda s: s.write(SETTLED, s.settle, (OTHER, 101), 400)),
    ("supply", lambda s: s.write(OTHER, s.settle, (JOINER, 100), 400)),
    ("supply", lambda s: s.settle.update(signature=s.pay["signature"])),
    ("supply", lambda s: s.add("audit", done=True, sound=True, spends=1, spends_known=2)),
    ("forged_seat", lambda s: s.add("intruder", at_us=5, node=JOINER)),
    ("key_reuse", lambda s: s.write(SETTLED, s.settle, (PAYEE, 100), 400)),
    ("finality", lambda s: s.credit.update(at_us=205)),
    ("finality", lambda s: s.credit.update(amount=101)),
    ("finality", lambda s: s.events.append(s.credit)),
    ("repair", lambda s: s.add("repair", cause="wipe", from_us=0, until_us=601_000_000, done=True)),
    ("progress", lambda s: s.add("payment", id="1", due_us=0, owed=True)),
    ("progress", lambda s: s.add("crash", at_us=1, node=NODES[0], cause="a panic")),
    ("balance", lambda s: s.add("balance", wallet=1, spendable=99, least=100, most=100)),
]


@pytest.mark.parametrize(("rule", "damage"), BREAKS)
def test_a_broken_history_is_refused_by_its_rule(rule: str, damage: Callable[[Story], object]) -> None:
    story = Story()
    damage(story)
    assert rule in story.rules()


class SettledStory(Story):
    """The same in version 2, where PAYER settles at 130, and PAYEE is credited before it spends."""

    def __init__(self) -> None:
        super().__init__()
        self.events[0]["version"] = 2
        self.lock = self.write_settle(self.pay, 130, "saved")
        self.credit["at_us"] = 160

    def write_settle(self, parent: Event, at_us: int, result: str) -> Event:
        settle = self.add("settle", start_us=at_us, end_us=at_us + 10, sent=True, result=result)
        settle |= {"key": parent["key"], "tx": parent["tx"]}
        if result == "saved":
            self.certify(settle, nearest(parent["key"])[:7])
        return settle

    def only_await(self) -> None:
        self.lock |= {
            "event": "awaited",
            "address": formats.lock_address(self.lock.pop("key"), self.pay["tx"]),
        }


SETTLE_BREAKS: list[tuple[str, Callable[[SettledStory], object]]] = [
    ("certificate", lambda s: s.lock.update(certificate=None)),
    ("certificate", lambda s: s.lock.update(certificate=s.pay["certificate"])),
    ("certificate", lambda s: s.pay.update(has_settle=True)),
    ("group", lambda s: s.certify(s.lock, nearest(PAYER)[1:8])),
    ("double_spend", lambda s: s.write_settle(s.conflict(400), 500, "saved")),
    ("parents", lambda s: s.burn(122)),
    ("parents", lambda s: s.events.remove(s.lock)),
    ("parents", lambda s: s.write_settle(s.pay, 10, "saved")),
    ("parents", lambda s: s.only_await()),
    ("durability", lambda s: s.write_settle(s.pay, 500, "unsaved")),
    ("durability", lambda s: s.write_settle(s.pay, 115, "unpaid")),
    ("burn", lambda s: s.write_settle(s.settle, 500, "burnt")),
    ("finality", lambda s: s.credit.update(at_us=135)),
    ("finality", lambda s: s.credit.update(amount=101)),
]


@pytest.mark.parametrize(("rule", "damage"), SETTLE_BREAKS)
def test_a_broken_settle_is_refused_by_its_rule(rule: str, damage: Callable[[SettledStory], object]) -> None:
    story = SettledStory()
    assert story.rules() == set()
    damage(story)
    assert rule in story.rules()


def test_a_settle_that_came_with_its_spend_keeps_a_payment_good_after_a_burn() -> None:
    story = SettledStory()
    story.pay["has_settle"] = True
    story.certify(story.pay, nearest(PAYER)[:7])
    story.only_await()
    story.events = [each for each in story.events if (each["event"], each.get("key")) != ("read", PAYER)]
    story.burn(122)
    story.burn(900)
    assert story.rules() == set()


def test_a_certificate_may_leave_out_a_member_that_did_not_sign() -> None:
    story = SettledStory()
    story.certify(story.pay, nearest(PAYER)[:7], without=5)
    assert story.rules() == set()


def test_a_late_burn_and_an_outage_that_ended_break_nothing() -> None:
    story = Story()
    story.fault("kill", 400, NODES)
    story.fault("restart", 500, NODES)
    story.burn(1000)
    assert story.rules() == set()


@pytest.mark.parametrize("kind", ["partition", "mute", "deafen"])
@pytest.mark.parametrize("far", [False, True])
@pytest.mark.parametrize("at_us", [50, 800], ids=["write", "read"])
def test_a_quorum_must_be_within_its_clients_reach(kind: str, far: bool, at_us: int) -> None:
    story = Story()
    story.pay["far"] = far
    story.read(PAYER, 810, "valid", tx=story.pay["tx"], group=story.pay["certificate"]["group"], far=far)
    story.fault(kind, at_us, nearest(PAYER)[:3])
    story.fault("heal", at_us + 100, nearest(PAYER)[:3])
    is_lost = kind != ("deafen" if far else "mute")
    assert len(list(outages.sides(History(map(json.dumps, story.events))))) == is_lost


def test_a_short_read_is_the_only_ground_that_a_credit_needs_and_binds_later_reads() -> None:
    story = Story()
    story.settle.update(result="unknown", certificate=None)
    assert story.rules() == {"finality"}
    story.add("saved", at_us=250, key=PAYEE, tx=story.settle["tx"])
    assert story.rules() == set()
    story.read(PAYEE, 400, "absent")
    assert story.rules() == {"durability"}


def test_balances_are_worked_out_from_the_trace_and_not_taken_from_the_lab() -> None:
    story = Story()
    trace: list[Event] = [
        {"op": "setup", "balance": 100},
        {"op": "pay", "id": 1, "from": 0, "to": [[1, 100]]},
    ]
    story.add("payment", id="1", due_us=0, final_us=300, owed=True)
    story.add("balance", wallet=0, spendable=0, least=0, most=0)
    payee = story.add("balance", wallet=1, spendable=200, least=200, most=200)
    assert story.rules(trace) == set()
    payee.update(spendable=300, least=300, most=300)
    assert story.rules(trace) == {"balance"}


def test_a_history_that_was_cut_short_gets_no_verdict() -> None:
    with pytest.raises(HistoryError, match="cut short"):
        History(json.dumps(event) for event in Story().events if event["event"] != "end")


def test_the_documented_hashes_give_the_pinned_vectors() -> None:
    text = (Path(__file__).parents[2] / "crates/money/tests/vectors.txt").read_text()
    vectors = dict(line.split() for line in text.splitlines())
    assert formats.tagged("thistle/genesis/1", vectors["genesis"]) == vectors["network_id"]
    assert formats.address(vectors["burn_proof"][:64]) == vectors["lead_address"]
