"""Who could not have answered: nodes that were down, or on the other side of a cut."""

import math
from dataclasses import dataclass

from history import formats
from history.events import History, Operation
from history.quorums import FOUNDING_STAGE
from verdict import Violation, Violations

DOWN = {"kill": "restart", "pause": "resume", "leave": None}
UNDONE_BY = DOWN | dict.fromkeys(("partition", "mute", "deafen"), "heal")
LASTING = ("wipe", "rollback", "lie")
POSITION_BITS = 64


@dataclass(frozen=True)
class Outage:
    kind: str
    node: str
    from_us: int
    until_us: float


def _outages(history: History) -> list[Outage]:
    return [
        Outage(fault["kind"], node, fault["at_us"], min(ends, default=math.inf))
        for index, fault in enumerate(history.faults)
        if fault["kind"] in UNDONE_BY
        for node in fault["nodes"]
        for ends in [
            [
                later["at_us"]
                for later in history.faults[index:]
                if later["kind"] == UNDONE_BY[fault["kind"]] and node in later["nodes"]
            ]
        ]
    ]


def _throughout(outages: list[Outage], start_us: int, end_us: int) -> list[Outage]:
    return [outage for outage in outages if outage.from_us < start_us and end_us < outage.until_us]


def no_guessing(history: History) -> Violations:
    """Nothing is certified or answered by nodes that were down, or across a partition."""
    outages = _outages(history)

    def struck(start_us: int, end_us: int) -> tuple[set[str], set[str]]:
        during = _throughout(outages, start_us, end_us)
        cut = {outage.node for outage in during if outage.kind == "partition"}
        return {outage.node for outage in during if outage.kind in DOWN}, cut

    for write, certificate in history.certified:
        down, cut = struck(write["start_us"], certificate["at_us"])
        signers = {ack["node"] for ack in certificate["acknowledgements"]}
        if signers & down:
            yield Violation("quorum", f"{write['key']} was acknowledged by a node that was down")
        if signers & cut and signers - cut:
            yield Violation("quorum", f"{write['key']} was acknowledged on both sides of a partition")
    positions = {seat["node"]: seat["position"] for seat in history.seats}
    # The lab hears of a roster change late, so only a roster that never changed tells a read's group.
    if any(seat["stage"] != FOUNDING_STAGE for seat in history.seats):
        return
    for read in history.reads:
        down, cut = struck(read["start_us"], read["end_us"])
        if read["result"] == "unavailable" or not (down or cut):
            continue
        target = formats.position(read["key"])
        running = (
            set(sorted(positions, key=lambda node: positions[node] ^ target)[: 3 * history.f + 1]) - down
        )
        if max(len(running & cut), len(running - cut)) < 2 * history.f + 1:
            yield Violation("quorum", f"{read['key']} read {read['result']} at {read['end_us']} without one")


def sides(history: History) -> Violations:
    """A client's quorum is made of running nodes that its requests could reach.

    Only the loss of requests counts. A client begins to drop replies a moment after the fault's time.
    """
    outages, groups = _outages(history), dict(history.groups)

    def reached(operation: Operation, end_us: int, nodes: set[str]) -> set[str]:
        during = _throughout(outages, operation["start_us"], end_us)
        nodes = nodes - {outage.node for outage in during if outage.kind in DOWN}
        if not operation.get("far"):
            return nodes - {outage.node for outage in during if outage.kind in ("partition", "deafen")}
        far = {outage.node for outage in during if outage.kind in ("partition", "mute")}
        return nodes & far if far else nodes

    for write, certificate in history.certified:
        signers = {ack["node"] for ack in certificate["acknowledgements"]}
        if reached(write, certificate["at_us"], signers) != signers:
            yield Violation("side", f"{write['key']} was acknowledged by a node out of its client's reach")
    for read, name in history.grouped_reads():
        members = {node for node, _ in groups.get(name, [])}
        if len(reached(read, read["end_us"], members)) < 2 * history.f + 1:
            yield Violation(
                "side", f"{read['key']} read {read['result']} at {read['end_us']} without a quorum"
            )


def _can_stall(bits: str, nodes: list[tuple[int, bool]], lost: int, sound: int, depth: int = 0) -> bool:
    """Whether an address with these first bits meets so many lost nodes before so many sound ones."""
    all_lost = sum(is_lost for _, is_lost in nodes)
    if all_lost < lost or len(nodes) - all_lost < sound or depth == POSITION_BITS:
        return all_lost >= lost
    zeros, ones = ([it for it in nodes if it[0] >> POSITION_BITS - 1 - depth & 1 == bit] for bit in (0, 1))
    if not (zeros and ones):
        return _can_stall(bits, nodes, lost, sound, depth + 1)
    for other, near, far in ("1", zeros, ones), ("0", ones, zeros):
        near_lost = sum(is_lost for _, is_lost in near)
        near_sound = len(near) - near_lost
        rest = (far, lost - near_lost, sound - near_sound) if near_sound < sound else (near, lost, sound)
        if bits[depth : depth + 1] != other and (rest[1] <= 0 or _can_stall(bits, *rest, depth + 1)):
            return True
    return False


def unread_cells(history: History) -> Violations:
    """An audit may miss only a cell that the faults which were never undone can have stalled."""
    cells = [cell for audit in history.audits for cell, _ in audit.get("unverified", [])]
    if not cells:
        return
    lost = {outage.node for outage in _outages(history) if outage.until_us == math.inf}
    lost |= {node for fault in history.faults if fault["kind"] in LASTING for node in fault["nodes"]}
    changed = {seat["node"] for seat in history.seats if seat["stage"] != FOUNDING_STAGE} - lost
    positions = {seat["node"]: seat["position"] for seat in history.seats if seat["node"] not in changed}
    nodes = [(position, node in lost) for node, position in positions.items()]
    for cell in cells:
        if not _can_stall(cell.removesuffix("*"), nodes, history.f + 1, 2 * history.f + 1):
            yield Violation("supply", f"no fault explains the audit's unread cell {cell}")
