"""What people saw: credits, balances and progress."""

import json
import math
from collections import Counter
from collections.abc import Iterable

from history.events import Credit, History
from history.formats import Output
from verdict import Violation, Violations

REPAIR_LIMIT_US = 600_000_000


def finality(history: History) -> Violations:
    """A coin is credited once, at its worth, and only when its payment is final."""
    for key, count in Counter(credit["key"] for credit in history.credits).items():
        if count > 1:
            yield Violation("finality", f"{key} was credited {count} times")
    final_us: dict[Output, float] = {}
    for tx, outputs in history.outputs.items():
        at_us = max(history.settled_us.get((key, tx), math.inf) for key in history.inputs[tx])
        for key, amount in outputs:
            final_us[key, amount] = min(at_us, final_us.get((key, amount), math.inf))
    for credit in history.credits:
        is_settled = final_us.get((credit["key"], credit["amount"]), math.inf) <= credit["at_us"]
        if not (is_settled if history.has_settles else _is_collected(history, credit)):
            yield Violation(
                "finality", f"{credit['key']} was credited {credit['amount']}, which was not final"
            )


def _is_collected(history: History, credit: Credit) -> bool:
    """Up to release 0.4.0 a payment was final once its recipient had spent the paid key, alone."""
    key = credit["key"]
    spends = [
        history.first_write.get((key, tx))
        for tx, at_us in history.accepted_us[key].items()
        if at_us <= credit["at_us"]
    ]
    return any(spend and dict(spend["inputs"]) == {key: credit["amount"]} for spend in spends)


def progress(history: History) -> Violations:
    """Payments finish, replication returns, balances are in range and no node ends by itself."""
    for payment in history.payments:
        if payment["owed"] and payment.get("final_us") is None:
            yield Violation("progress", f"payment {payment['id']} never became final")
    for mishap in history.mishaps:
        yield Violation("progress", json.dumps(mishap))
    for repair in history.repairs:
        if not repair["done"] or repair["until_us"] - repair["from_us"] > REPAIR_LIMIT_US:
            yield Violation("repair", f"unfinished or late: {json.dumps(repair)}")
    for balance in history.balances:
        if not balance["least"] <= balance["spendable"] <= balance["most"]:
            yield Violation("balance", json.dumps(balance))


def against_trace(history: History, trace: Iterable[str]) -> Violations:
    """Works out credits and balances from the trace, so that the lab's own sums need no trust."""
    setup, *steps = (json.loads(line) for line in trace)
    final = {payment["id"] for payment in history.payments if payment.get("final_us") is not None}
    unexplained = Counter((credit["wallet"], credit["amount"]) for credit in history.credits)
    change: Counter[int] = Counter()
    for step in (step for step in steps if step["op"] == "pay"):
        if str(step["id"]) not in final:
            yield Violation("progress", f"the trace's payment {step['id']} is not final")
            continue
        for wallet, amount in step["to"]:
            unexplained[wallet, amount] -= 1
            change[step["from"]] -= amount
    for step in (step for step in steps if step["op"] == "double_spend"):
        change[step["from"]] -= max(amount for _, amount in step["to"])
        # A double spend explains one credit at most.
        unexplained.subtract([tuple(half) for half in step["to"] if unexplained[tuple(half)] > 0][:1])
    for (wallet, amount), count in unexplained.items():
        if count:
            yield Violation("balance", f"wallet {wallet} has {count:+} credits of {amount} over its due")
    for credit in history.credits:
        change[credit["wallet"]] += credit["amount"]
    balances = {balance["wallet"]: balance["spendable"] for balance in history.balances}
    for wallet in sorted(change.keys() | balances.keys()):
        due = setup.get("balances", {}).get(str(wallet), setup["balance"]) + change[wallet]
        if balances.get(wallet) != due:
            yield Violation("balance", f"wallet {wallet} ends with {balances.get(wallet)}, not {due}")
