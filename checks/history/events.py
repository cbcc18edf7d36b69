"""The events of docs/history.md, and the indexes that the rules share."""

import json
from collections import defaultdict
from collections.abc import Iterable
from typing import Literal, NotRequired, TypedDict

from history.formats import Member, Output, Subtree, lock_address


class Acknowledgement(TypedDict):
    node: str
    stage: int
    name: NotRequired[str]
    path: list[str]
    signature: str


class Certificate(TypedDict):
    at_us: int
    group: str
    acknowledgements: list[Acknowledgement]


class Genesis(TypedDict):
    charter: str
    root: str


class Coin(TypedDict):
    source: NotRequired[str | None]
    parents: list[str]
    index: int
    amount: int
    path: NotRequired[list[Subtree] | None]


class Operation(TypedDict):
    far: NotRequired[bool | None]
    start_us: int
    end_us: int
    key: str
    proof: NotRequired[list[tuple[str, str]] | None]


class Write(Operation):
    tx: str
    signature: str
    honest: bool
    has_settle: NotRequired[bool | None]
    coin: Coin
    inputs: list[Output]
    sources: list[tuple[str | None, int]]
    outputs: NotRequired[list[Output] | None]
    root: NotRequired[Subtree | None]
    ticket: NotRequired[str | None]
    result: Literal["committed", "refused", "burnt", "unavailable", "unknown"]
    certificate: NotRequired[Certificate | None]


class Read(Operation):
    result: Literal["valid", "pending", "unsaved", "absent", "burnt", "unavailable"]
    tx: NotRequired[str | None]
    group: NotRequired[str | None]


class Settle(Operation):
    tx: str
    sent: bool
    result: Literal["saved", "vouched", "unsaved", "unpaid", "burnt", "contested", "unknown"]
    certificate: NotRequired[Certificate | None]


class Awaited(TypedDict):
    start_us: int
    address: str
    tx: str
    certificate: Certificate


class Seat(TypedDict):
    at_us: int
    node: str
    position: int
    stage: int


class Saved(TypedDict):
    at_us: int
    key: str
    tx: str


class Verify(TypedDict):
    end_us: int
    tx: str
    parents: list[str]
    valid: bool


class Credit(TypedDict):
    at_us: int
    wallet: int
    key: str
    amount: int


class Payment(TypedDict):
    id: str
    final_us: NotRequired[int | None]
    owed: bool


class Balance(TypedDict):
    wallet: int
    spendable: int
    least: int
    most: int


class Fault(TypedDict):
    at_us: int
    kind: str
    nodes: list[str]


class Wait(TypedDict):
    """A `burn`, which has a key, or a `repair`, which has a cause."""

    key: NotRequired[str]
    cause: NotRequired[str]
    from_us: int
    until_us: int
    done: bool


class Audit(TypedDict):
    done: bool
    sound: bool
    spends: int
    spends_known: int
    unverified: NotRequired[list[tuple[str, bool]]]


class HistoryError(Exception):
    """The file is not a whole history."""


class History:
    """A whole history in memory."""

    def __init__(self, lines: Iterable[str]) -> None:
        events = defaultdict(list)
        for number, line in enumerate(lines, 1):
            try:
                event = json.loads(line)
                events[event["event"]].append(event)
            except (ValueError, KeyError, TypeError) as error:
                raise HistoryError(f"line {number} is not an event: {error}") from error
        headers = events.pop("network", [])
        if [header.get("version") for header in headers] not in ([1], [2]):
            raise HistoryError("a history needs one `network` event, of version 1 or 2")
        if not events.pop("end", []):
            raise HistoryError("there is no `end` event, so the run was cut short")
        self.network: str = headers[0]["network"]
        self.has_settles: bool = headers[0]["version"] > 1
        self.f: int = headers[0]["f"]
        self.supply: int = headers[0]["supply"]
        self.genesis: Genesis | None = headers[0].get("genesis")
        self.groups: list[tuple[str, list[Member]]] = [
            (group["id"], [(node, stage) for node, stage in group["members"]])
            for group in events.pop("group", [])
        ]
        self.seats: list[Seat] = events.pop("roster", [])
        self.writes: list[Write] = sorted(events.pop("write", []), key=lambda write: write["start_us"])
        self.reads: list[Read] = sorted(events.pop("read", []), key=lambda read: read["start_us"])
        self.settles: list[Settle] = events.pop("settle", [])
        awaited: list[Awaited] = events.pop("awaited", [])
        self.faults: list[Fault] = sorted(events.pop("fault", []), key=lambda fault: fault["at_us"])
        self.verifications: list[Verify] = events.pop("verify", [])
        self.short_reads: list[Saved] = events.pop("saved", [])
        self.credits: list[Credit] = events.pop("credit", [])
        self.payments: list[Payment] = events.pop("payment", [])
        self.balances: list[Balance] = events.pop("balance", [])
        self.burns: list[Wait] = events.pop("burn", [])
        self.repairs: list[Wait] = events.pop("repair", [])
        self.intruders: set[str] = {intruder["node"] for intruder in events.pop("intruder", [])}
        self.audits: list[Audit] = events.pop("audit", [])
        self.mishaps: list[object] = events.pop("crash", []) + events.pop("unreadable", [])
        if events:
            raise HistoryError(f"unknown events: {sorted(events)}")
        self._index()
        self._index_settles(awaited)

    def _index(self) -> None:
        self.writes_of: defaultdict[str, list[Write]] = defaultdict(list)
        self.reads_of: defaultdict[str, list[Read]] = defaultdict(list)
        self.first_write: dict[tuple[str, str], Write] = {}
        self.outputs: dict[str, list[Output]] = {}
        self.inputs: dict[str, list[str]] = {}
        self.certified: list[tuple[Write | Settle, Certificate]] = []
        self.accepted_us: defaultdict[str, dict[str, int]] = defaultdict(dict)
        """For each key, when each transaction was first certified or read as saved."""
        for write in self.writes:
            self.writes_of[write["key"]].append(write)
            self.first_write.setdefault((write["key"], write["tx"]), write)
            self.inputs[write["tx"]] = [key for key, _ in write["inputs"]]
            if outputs := write.get("outputs"):
                self.outputs[write["tx"]] = outputs
            if certificate := write.get("certificate"):
                self.certified.append((write, certificate))
                self._accept(write["key"], write["tx"], certificate["at_us"])
        for read in self.reads:
            self.reads_of[read["key"]].append(read)
            if read["result"] in ("valid", "burnt") and (tx := read.get("tx")):
                self._accept(read["key"], tx, read["end_us"])
        for saved in self.short_reads:
            self._accept(saved["key"], saved["tx"], saved["at_us"])

    def _index_settles(self, awaited: list[Awaited]) -> None:
        sendings: list[Write | Settle] = [write for write in self.writes if write.get("has_settle")]
        sendings += [settle for settle in self.settles if settle["sent"]]
        sendings.sort(key=lambda each: each["start_us"], reverse=True)
        self.sent_us = {(each["key"], each["tx"]): each["start_us"] for each in sendings}
        """When each settle was first sent."""
        keys = {lock_address(key, tx): key for key, tx in self.sent_us}
        self.unsent = [wait["address"] for wait in awaited if wait["address"] not in keys]
        self.settles += [
            Settle(
                start_us=wait["start_us"],
                end_us=wait["certificate"]["at_us"],
                key=keys[wait["address"]],
                tx=wait["tx"],
                sent=False,
                result="saved",
                certificate=wait["certificate"],
            )
            for wait in awaited
            if wait["address"] in keys
        ]
        self.settles_of: defaultdict[tuple[str, str], list[Settle]] = defaultdict(list)
        self.settled_us: dict[tuple[str, str], int] = {}
        for settle in sorted(self.settles, key=lambda settle: settle["end_us"]):
            key, tx = settle["key"], settle["tx"]
            self.settles_of[key, tx].append(settle)
            if certificate := settle.get("certificate"):
                self.certified.append((settle, certificate))
            if settle["result"] in ("saved", "vouched"):
                self._accept(key, tx, settle["end_us"])
            if settle["result"] == "saved":
                self.settled_us.setdefault((key, tx), settle["end_us"])
        self.certified.sort(key=lambda pair: pair[0]["start_us"])

    def _accept(self, key: str, tx: str, at_us: int) -> None:
        self.accepted_us[key][tx] = min(at_us, self.accepted_us[key].get(tx, at_us))

    def accepted(self) -> list[tuple[str, str, int]]:
        """Each accepted spend's key, transaction and time."""
        return [(key, tx, at_us) for key, spends in self.accepted_us.items() for tx, at_us in spends.items()]

    def grouped_reads(self) -> list[tuple[Read, str]]:
        """The reads that name the group whose quorum answered them, each with that group."""
        return [(r, name) for r in self.reads if r["result"] != "unavailable" and (name := r.get("group"))]

    def answers_after(self, key: str, at_us: int) -> list[Read]:
        """The reads of `key` that began after `at_us` and reached a quorum."""
        return [r for r in self.reads_of[key] if r["start_us"] > at_us and r["result"] != "unavailable"]

    def read_burnt_us(self, key: str) -> int | None:
        """When a read first returned the burn of `key`."""
        return min((r["end_us"] for r in self.reads_of[key] if r["result"] == "burnt"), default=None)
