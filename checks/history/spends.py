"""What was saved: durability, conflicts, burns, parents and the supply."""

from collections import Counter, defaultdict

from history import formats
from history.events import History, Operation, Write
from verdict import Violation, Violations

BURN_LIMIT_US = 60_000_000


def durability(history: History) -> Violations:
    """A read that begins after a spend was accepted returns it or a burn, and never calls it unsaved."""
    for key, tx, at_us in history.accepted():
        for read in history.answers_after(key, at_us):
            if read["result"] == "unsaved" or (read["result"] != "burnt" and read.get("tx") != tx):
                yield Violation("durability", f"{key}, saved at {at_us}, read {read['result']} afterwards")
    for write, certificate in history.certified:
        if not history.answers_after(write["key"], certificate["at_us"]):
            yield Violation("durability", f"{write['key']} was never read back")


def conflicts(history: History) -> Violations:
    """At most one spend of a key is accepted, and an honest wallet signs only one."""
    for key, spends in history.accepted_us.items():
        if len(spends) > 1:
            yield Violation("double_spend", f"{key} was accepted for {sorted(spends)}")
    for key, writes in history.writes_of.items():
        is_burnt = history.read_burnt_us(key) is not None or any(w["result"] == "burnt" for w in writes)
        if all(w["honest"] for w in writes) and (is_burnt or len({w["tx"] for w in writes}) > 1):
            yield Violation("honest_burn", f"{key} signed twice")
    for check in history.verifications:
        for key in check["parents"] if check["valid"] else []:
            if history.accepted_us[key].get(check["tx"], check["end_us"] + 1) > check["end_us"]:
                yield Violation("parents", f"{check['tx']} was verified without a valid spend of {key}")


def burns(history: History) -> Violations:
    """Burns are proved, are never taken back, and follow every conflict within a minute of healing."""
    burnt: list[Operation] = [write for write in history.writes if write["result"] == "burnt"]
    burnt += [read for read in history.reads if read["result"] == "burnt"]
    for operation in burnt:
        key, proof = operation["key"], dict(operation.get("proof") or [])
        digests = {formats.spend_digest(history.network, tx): signature for tx, signature in proof.items()}
        if len(digests) != 2 or not all(formats.is_signed(key, *signed) for signed in digests.items()):
            yield Violation("burn", f"{key} is called burnt without a true proof")
    for key in sorted({operation["key"] for operation in burnt}):
        at_us = history.read_burnt_us(key)
        if at_us is not None and any(read["result"] != "burnt" for read in history.answers_after(key, at_us)):
            yield Violation("burn", f"{key} read burnt at {at_us}, and later did not")
    timed = {burn["key"]: burn for burn in history.burns}
    last_fault_us = max((fault["at_us"] for fault in history.faults), default=0)
    for key, writes in history.writes_of.items():
        sent = {w["tx"]: w["end_us"] for w in writes if w["result"] not in ("unavailable", "refused")}
        if len(sent) < 2:
            continue
        burn = timed.get(key)
        if burn is None or not burn["done"] or history.read_burnt_us(key) is None:
            yield Violation("burn", f"two spends of {key} were sent, and it never read burnt")
        # The lab chooses when the clock starts, but may not choose later than the history allows.
        elif burn["until_us"] - min(burn["from_us"], max(last_fault_us, *sent.values())) > BURN_LIMIT_US:
            yield Violation("burn", f"{key} took over 60 s to burn")


def parents(history: History) -> Violations:
    """No spend is accepted while a parent is missing, unsaved or, with no settle between them, burnt."""
    for key, tx, at_us in history.accepted():
        write = history.first_write.get((key, tx))
        if write is None or (source := write["coin"].get("source")) is None:
            continue
        if write["coin"]["parents"] != history.inputs.get(source):
            yield Violation("parents", f"{key} does not name all the inputs of {source}")
        for parent in write["coin"]["parents"]:
            offer = history.first_write.get((parent, source))
            burnt_us = history.read_burnt_us(parent)
            later = history.answers_after(parent, at_us)
            if offer is None or offer["start_us"] > at_us:
                yield Violation("parents", f"{key} was accepted before its parent {parent} was offered")
            elif history.accepted_us[parent].keys() - {source}:
                yield Violation("parents", f"{key} rests on {parent}, which saved another transaction")
            elif not history.has_settles and burnt_us is not None and burnt_us < write["start_us"]:
                yield Violation("parents", f"{key} was first offered after {parent} read burnt")
            elif any(read["result"] != "burnt" and read.get("tx") != source for read in later):
                yield Violation("parents", f"{key} rests on {parent}, which a later read lacks")


def supply(history: History) -> Violations:
    """Every accepted spend takes a real coin that no other has taken, and passes on exactly its worth."""
    takers: defaultdict[tuple[str | None, int], set[str]] = defaultdict(set)
    from_genesis: dict[str, int] = {}
    for key, tx, _ in history.accepted():
        write = history.first_write.get((key, tx))
        if write is None:
            yield Violation("supply", f"{key} was read as saved for {tx}, which nobody wrote")
            continue
        coin = write["coin"]
        source, index = coin.get("source"), coin["index"]
        takers[source, index].add(key)
        if source is None:
            from_genesis[key] = coin["amount"]
        elif [tuple(paid) for paid in history.outputs.get(source, [])[index : index + 1]] != [
            (key, coin["amount"])
        ]:
            yield Violation("supply", f"{key} spends an output that {source} never paid")
        yield from _transaction(history, write)
    for (source, index), keys in takers.items():
        if len(keys) > 1:
            yield Violation("supply", f"output {index} of {source or 'genesis'} was spent by {sorted(keys)}")
    if sum(from_genesis.values()) > history.supply:
        yield Violation("supply", f"{sum(from_genesis.values())} was spent from genesis")
    for audit in history.audits:
        stalled = [is_stalled for _, is_stalled in audit.get("unverified", [])]
        is_clean = all(stalled) if stalled else audit["sound"]
        if not (audit["done"] and is_clean and audit["spends"] >= audit["spends_known"]):
            yield Violation("supply", f"the audit failed: {audit}")


def _transaction(history: History, write: Write) -> Violations:
    key, tx, inputs = write["key"], write["tx"], dict(write["inputs"])
    if not formats.is_signed(key, formats.spend_digest(history.network, tx), write["signature"]):
        yield Violation("supply", f"{key} was accepted with a false signature")
    if len(inputs) != len(write["inputs"]) or inputs.get(key) != write["coin"]["amount"]:
        yield Violation("supply", f"{tx} repeats or misstates the input {key}")
    if not (outputs := write.get("outputs")):
        return
    amounts = [amount for _, amount in outputs]
    if not sum(amounts) == sum(inputs.values()) < 1 << 64 or min(amounts) <= 0:
        yield Violation("supply", f"{tx} pays {sum(amounts)} from {sum(inputs.values())}")


def one_time_keys(history: History) -> Violations:
    """No key is paid twice, by genesis or by transactions that took effect."""
    paid = Counter(
        key
        for tx, outputs in history.outputs.items()
        if all(tx in history.accepted_us[each] for each in history.inputs[tx])
        for key, _ in outputs
    )
    paid.update({write["key"] for write in history.writes if write["coin"].get("source") is None})
    for key, count in paid.items():
        if count > 1:
            yield Violation("key_reuse", f"{key} was paid {count} times")
