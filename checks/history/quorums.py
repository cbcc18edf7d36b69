"""Who signed: certificates, and groups against the roster."""

import math
from collections import defaultdict

from history import formats
from history.events import Acknowledgement, Certificate, History, Operation
from history.formats import Member
from verdict import Violation, Violations

FOUNDING_STAGE = 1 << 32


def certificates(history: History) -> Violations:
    """Saved means 2f+1 true signatures by distinct members of one group, of which none leaves out another."""
    groups = dict(history.groups)

    def judge(certificate: Certificate, address: str, tx: str, are_vouches: bool) -> Violations:
        signers, group = set(), certificate["group"]
        names = [ack.get("name", group) for ack in certificate["acknowledgements"]]
        left_out = {place for name in names for place in formats.left_out(group, name)}
        members = [member for place, member in enumerate(groups.get(group, [])) if place not in left_out]
        for ack, name in zip(certificate["acknowledgements"], names, strict=True):
            digest = formats.acknowledgement_digest(
                history.network, address, tx, name, ack["stage"], ack["path"]
            )
            is_member = (ack["node"], ack["stage"]) in members
            is_of_kind = (ack["path"][:1] == [formats.VOUCH]) == are_vouches
            if is_member and is_of_kind and formats.is_signed(ack["node"], digest, ack["signature"]):
                signers.add(ack["node"])
        if len(signers) < 2 * history.f + 1:
            yield Violation("certificate", f"{tx} has {len(signers)} true acknowledgements at {address}")

    for write in history.writes:
        if certificate := write.get("certificate"):
            yield from judge(
                certificate, formats.address(write["key"]), write["tx"], bool(write.get("has_settle"))
            )
        elif write["result"] == "committed":
            yield Violation("certificate", f"{write['key']} is committed without one")
    for settle in history.settles:
        if certificate := settle.get("certificate"):
            yield from judge(
                certificate, formats.lock_address(settle["key"], settle["tx"]), settle["tx"], False
            )
        elif settle["sent"] and settle["result"] == "saved":
            yield Violation("certificate", f"{settle['key']} is settled without one")


def rosters(history: History) -> Violations:
    """Each seat was founded or bought and never moves. A group is 3f+1 live incarnations of seats."""
    positions = {seat["node"]: seat["position"] for seat in history.seats}
    entitled = {seat["node"] for seat in history.seats if seat["at_us"] == 0}
    entitled |= {node for fault in history.faults if fault["kind"] == "join" for node in fault["nodes"]}
    for node in sorted((positions.keys() - entitled) | history.intruders):
        yield Violation("forged_seat", f"{node} is in the roster, and neither founded nor joined")
    for seat in history.seats:
        if seat["position"] != positions[seat["node"]]:
            yield Violation("group", f"{seat['node']} has two positions")
    latest = _latest_stages(history)
    joined_us = {
        node: fault["at_us"] for fault in history.faults if fault["kind"] == "join" for node in fault["nodes"]
    }
    uses = [(certificate["at_us"], certificate["group"]) for _, certificate in history.certified]
    uses += [(read["end_us"], name) for read, name in history.grouped_reads()]
    first_used_us = {name: at_us for at_us, name in sorted(uses, reverse=True)}
    for name, members in history.groups:
        if name not in first_used_us:
            continue
        if formats.group_id(members) != name:
            yield Violation("group", f"{name} is not the hash of its members")
        if not len(members) == len(dict(members)) == 3 * history.f + 1:
            yield Violation("group", f"{name} does not have 3f+1 distinct members")
        for node, stage in members:
            # The lab may miss a short incarnation, but then it records a later stage.
            if stage % 2 or stage > latest.get(node, -1):
                yield Violation("group", f"{name} names {node} at stage {stage}, which was never live")
            if joined_us.get(node, 0) > first_used_us[name]:
                yield Violation("group", f"{name} named {node} before it joined")


def closest(history: History) -> Violations:
    """A group is the closest one in the eyes of its signers.

    Rosters may lag for ever, so the clock cannot say who belongs. But a node never forgets a fact, and
    shows that it knows one by signing for a group. Among f+1 signers that have shown it, one is honest.
    """
    groups = dict(history.groups)
    positions = {seat["node"]: seat["position"] for seat in history.seats}
    latest = _latest_stages(history)
    shown_us: defaultdict[Member, dict[Member, int]] = defaultdict(dict)
    for _, certificate in sorted(history.certified, key=lambda pair: pair[1]["at_us"]):
        for member in groups.get(certificate["group"], []):
            for ack in certificate["acknowledgements"]:
                shown_us[member].setdefault((ack["node"], ack["stage"]), certificate["at_us"])
    uses: list[tuple[Operation, str, list[Acknowledgement]]] = [
        (write, certificate["group"], certificate["acknowledgements"])
        for write, certificate in history.certified
    ]
    uses += [(read, name, []) for read, name in history.grouped_reads()]
    for operation, name, acknowledgements in uses:
        key, members = operation["key"], dict(groups.get(name, []))
        if not members or not members.keys() <= positions.keys():
            continue
        target = formats.position(key)
        reach = max(positions[node] ^ target for node in members)
        signers = {(ack["node"], ack["stage"]) for ack in acknowledgements}
        for node, stage in latest.items():
            if stage % 2 or positions[node] ^ target > reach or members.get(node) == stage:
                continue
            shown = shown_us[node, stage]
            knowers = sum(shown.get(signer, math.inf) < operation["start_us"] for signer in signers)
            if stage == FOUNDING_STAGE or knowers > history.f:
                yield Violation("group", f"the group of {key} leaves out {node} at {stage}")


def _latest_stages(history: History) -> dict[str, int]:
    return {seat["node"]: seat["stage"] for seat in sorted(history.seats, key=lambda seat: seat["stage"])}


def wiped_nodes(history: History) -> Violations:
    """A node that has lost its disk never signs as an incarnation that it signed as before."""
    for fault in history.faults:
        if fault["kind"] != "wipe":
            continue
        before, after = set[Member](), set[Member]()
        for write, certificate in history.certified:
            acks = certificate["acknowledgements"]
            signers = {(ack["node"], ack["stage"]) for ack in acks if ack["node"] in fault["nodes"]}
            if write["start_us"] > fault["at_us"]:
                after |= signers
            elif certificate["at_us"] < fault["at_us"]:
                before |= signers
        for node, stage in sorted(before & after):
            yield Violation("incarnation", f"{node} signed as {stage} before and after it was wiped")


def premise(history: History) -> Violations:
    """No group that saved a spend had more than f liars. If one did, the run proves nothing."""
    lies = [fault for fault in history.faults if fault["kind"] == "lie"]
    last_used_us = {certificate["group"]: write["start_us"] for write, certificate in history.certified}
    for name, members in dict(history.groups).items():
        liars = {node for lie in lies if lie["at_us"] < last_used_us.get(name, 0) for node in lie["nodes"]}
        if len(liars & dict(members).keys()) > history.f:
            yield Violation("premise", f"group {name} has more than f liars")
