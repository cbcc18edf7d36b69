"""Applies every rule to one history."""

from collections.abc import Iterable

from history import ids, outages, quorums, settles, spends, wallets
from history.events import History, Wait
from verdict import Verdict

RULES = [
    quorums.premise,
    quorums.certificates,
    quorums.rosters,
    quorums.closest,
    outages.no_guessing,
    outages.unread_cells,
    quorums.wiped_nodes,
    ids.commitments,
    spends.durability,
    spends.conflicts,
    spends.burns,
    spends.parents,
    settles.grounds,
    settles.refusals,
    spends.supply,
    spends.one_time_keys,
    wallets.finality,
    wallets.progress,
]


def _longest_ms(spans: Iterable[Wait]) -> int:
    return max((span["until_us"] - span["from_us"] for span in spans), default=0) // 1000


def check(history: History, trace: Iterable[str] | None = None) -> Verdict:
    violations = [violation for rule in RULES for violation in rule(history)]
    if trace is not None:
        violations += wallets.against_trace(history, trace)
        # Only a run on one machine comes with its trace, so no partition stands for a lost site.
        violations += outages.sides(history)
    counts = {
        "payments": len(history.payments),
        "writes": len(history.writes),
        "certificates": len(history.certified),
        "settles": len(history.settled_us),
        "reads": len(history.reads),
        "far_operations": sum(bool(each.get("far")) for each in [*history.writes, *history.reads]),
        "burns": len(history.burns),
        "longest_burn_ms": _longest_ms(history.burns),
        "repairs": len(history.repairs),
        "longest_repair_ms": _longest_ms(history.repairs),
        "roster_changes": sum(seat["stage"] != quorums.FOUNDING_STAGE for seat in history.seats),
    }
    return Verdict(violations, counts)
