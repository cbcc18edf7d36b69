"""Checks a record of commands and answers: no money is made, lost or paid twice."""

import json
import math
from collections import Counter, defaultdict

from user import answers, deliveries, events, payouts, seeds
from user.books import REFUSED, Books, can_stop_a_group, name_of, trace
from user.exits import may_yet_pay
from user.program import KILLED, PATIENCE_S, Entry
from verdict import Verdict, Violation, Violations

USUAL_CODES = (0, 1, KILLED, 503)
FURTHER_CODES: dict[str, tuple[int, ...]] = {
    "send": (422, 504),
    "find": (404, 422, 504),
    "cancel": (504,),
    "prove": (404,),
    "invoice": (404,),
}
NEVER_FAIL = ("create", "view-key", "watch", "balance")
FALSE_REFUSALS = ("burnt", "expired")
"""No wallet here cheats, and no request expires."""
CONFLICT = 409
AUDIT_PATIENCE_S = 15
LISTED_AFTER_S = 30
"""A cell that has stalled for this long is listed, and requests to it are given up quickly."""
RELISTED_S = 20
"""How long a list may be out of date."""


def commands(books: Books) -> Violations:
    """Nothing crashes or hangs, a used id pays nothing else, and the last commands all succeed."""
    for entry in books.record:
        is_documented = entry["code"] in USUAL_CODES + FURTHER_CODES.get(entry["kind"], ()) or (
            entry["code"] == CONFLICT
            and entry["about"].keys() & {"must_fail", "may_clash", "has_rival_terms"}
        )
        is_documented = is_documented or may_yet_pay(entry)
        if entry["kind"] == "failure":
            yield Violation("progress", entry["about"]["what"])
        elif not is_documented or (entry["code"] and _must_succeed(entry)):
            yield Violation("progress", f"{name_of(entry)} ended with {entry['code']}: {entry['error']}")
        elif entry["code"] == 1 and entry["kind"] in NEVER_FAIL:
            yield Violation("progress", f"{name_of(entry)} failed: {entry['error']}")
        elif entry["code"] == KILLED and _awaited_answer(entry) and not _met_stop(books, entry):
            yield Violation("progress", f"{name_of(entry)} got no answer: {entry['error']}")
        elif entry["code"] == REFUSED and json.loads(entry["error"] or "{}").get("code") in FALSE_REFUSALS:
            yield Violation("progress", f"{name_of(entry)} was refused with {entry['error']}")
        elif entry["end_s"] - entry["start_s"] >= PATIENCE_S:
            yield Violation("progress", f"{name_of(entry)} hung")
        elif entry["code"] == 0 and entry["about"].get("must_fail"):
            yield Violation("paid_twice", f"{name_of(entry)} reused an id")
    if not any(entry["about"].get("last") for entry in books.answers("audit")):
        yield Violation("progress", "the money was never counted")


def _must_succeed(entry: Entry) -> bool:
    return bool(entry["about"].get("last") or entry["about"].get("must_succeed"))


def _awaited_answer(request: Entry) -> bool:
    return bool(request["about"].get("was_up") and not request["about"].get("hang_up_s"))


def _met_stop(books: Books, request: Entry) -> bool:
    return any(
        fault["about"].get("folder") == request["about"]["folder"]
        and fault["start_s"] <= request["end_s"]
        and request["start_s"] <= fault["end_s"]
        for fault in books.faults
    )


def payments(books: Books) -> Violations:
    """An id leads to one key, a key serves one payment, and nothing is paid without a quorum."""
    dark = [entry for entry in books.answers("fault") if entry["about"]["no_quorum"]]
    for memo, payment in books.payments.items():
        if len(payment.keys) > 1:
            yield Violation("paid_twice", f"{memo} was paid to {sorted(payment.keys)}")
        if any(fault["start_s"] < payment.asked_s and payment.paid_s < fault["end_s"] for fault in dark):
            yield Violation("quorum", f"{memo} was paid while no group could answer")
    for key, count in Counter(key for payment in books.payments.values() for key in payment.keys).items():
        if count > 1:
            yield Violation("key_reuse", f"{key} served {count} payments")


def ids(books: Books) -> Violations:
    """No id is minted twice, none pays two different payments, and a 409 needs one that it paid."""
    for name, count in Counter(entry["answer"]["id"] for entry in books.answers("mint")).items():
        if count > 1:
            yield Violation("paid_twice", f"{name} was minted {count} times")
    paid: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
    for name, payment in books.payments.items():
        for ask in payment.asks if payment.paid_s < math.inf else []:
            paid[payment.payer, ask["about"].get("id", name)].add(name)
    for (_, name), names in paid.items():
        if len(names) > 1:
            yield Violation("paid_twice", f"the id {name} paid {sorted(names)}")
    for entry in (entry for entry in books.record if entry["code"] == CONFLICT):
        about = entry["about"]
        if about.get("may_clash") and not paid[about["owner"], about["id"]] - {trace(about["pays"][0])}:
            yield Violation("paid_twice", f"{name_of(entry)} blames a payment that was never made")


def histories(books: Books) -> Violations:
    """A history shows only real payments, each once. The last ones show them all."""
    for entry in books.answers("history"):
        owner, lines = entry["about"]["owner"], entry["answer"]
        received = [line for line in lines if line["kind"] == "received"]
        seen = Counter(trace(line) for line in received)
        for memo in (memo for memo, count in seen.items() if count > 1):
            yield Violation("paid_twice", f"{name_of(entry)} shows {memo} {seen[memo]} times")
        for line in received:
            payment = books.payments.get(trace(line))
            if payment is None or (payment.payee, payment.amount) != (owner, line["amount"]):
                yield Violation("money_made", f"{name_of(entry)} shows {line}, which nobody sent")
            elif payment.keys - {line["key"]}:
                yield Violation(
                    "paid_twice", f"{name_of(entry)} shows {line} under another key than the payer"
                )
        if any(line["kind"] == "lost" for line in lines):
            yield Violation("honest_burn", f"{name_of(entry)} shows a lost coin")
        if not entry["about"].get("last"):
            continue
        for memo, payment in books.payments.items():
            if payment.payee == owner and payment.paid_s < math.inf and memo not in seen:
                yield Violation("money_lost", f"{name_of(entry)} lacks {memo}")
        # A lost disk may cost a payment its memo, so only the sum of those sent is compared.
        total = sum(line["amount"] * (1 if line["kind"] == "received" else -1) for line in lines)
        least, most = books.bounds(entry)
        if not least <= total <= most:
            yield Violation("history", f"{name_of(entry)} adds up to {total}, not {least}..{most}")


def balances(books: Books) -> Violations:
    """No finished sync shows too much, and the last balances are exact."""
    for entry in books.answers("sync"):
        answer = entry["answer"]
        if answer["complete"] and not answer["unfinished"] and answer["spendable"] > books.bounds(entry)[1]:
            yield Violation("money_made", f"{name_of(entry)} shows {answer}, over {books.bounds(entry)[1]}")
    for entry in (entry for entry in books.answers("balance") if entry["about"].get("last")):
        answer, (least, most) = entry["answer"], books.bounds(entry)
        if answer["spendable"] > most:
            yield Violation("money_made", f"{name_of(entry)} shows {answer}, not {most}")
        elif answer["spendable"] < least or answer["pending"] or not answer["complete"]:
            yield Violation("money_lost", f"{name_of(entry)} shows {answer}, not {least}")


def audits(books: Books) -> Violations:
    """Every audit with a verdict balances and misses no spend. In the end only tickets were destroyed."""
    supply = books.payments["genesis"].amount if "genesis" in books.payments else None
    tickets = sum(payment.amount for payment in books.payments.values() if not payment.payee)
    sound = books.answers("audit")
    for entry in books.record:
        if entry["kind"] != "audit" or (answer := entry["answer"]) is None:
            continue
        unverified = answer["unverified_value"] if answer["unverified"] else 0
        if answer["faults"] or answer["unspent"] + answer["destroyed"] + unverified != supply:
            yield Violation("supply", f"{name_of(entry)} gave {answer}")
        if answer["unverified"] and not (entry["code"] and _met_long_outage(books, entry)):
            yield Violation("supply", f"{name_of(entry)} left out {answer['unverified']} with no excuse")
        earlier = [it["answer"]["spends"] for it in sound if it["end_s"] < entry["start_s"]]
        if entry["code"] == 0 and answer["spends"] < max(earlier, default=0):
            yield Violation(
                "denial", f"{name_of(entry)} is content with {answer['spends']} of {max(earlier)} spends"
            )
        if answer["burnt_keys"]:
            yield Violation("honest_burn", f"{name_of(entry)} found {answer['burnt_keys']} burnt keys")
        if entry["about"].get("last") and (answer["destroyed"] != tickets or answer["unfinished"]):
            yield Violation("money_lost", f"{name_of(entry)} gave {answer}, with {tickets} paid for tickets")


def _met_long_outage(books: Books, entry: Entry) -> bool:
    """Whether it ran out of patience in one fault that can stop a group, or met cells that were listed."""
    listed_until_s = -math.inf
    for fault in filter(can_stop_a_group, books.faults):
        until_s = min(fault["end_s"], entry["end_s"])
        has_waited = until_s - max(fault["start_s"], entry["start_s"]) >= AUDIT_PATIENCE_S
        # A cell that stalls again before it is off the list stays on it.
        listed_s = fault["start_s"] + (0 if fault["start_s"] < listed_until_s else LISTED_AFTER_S)
        if has_waited or (listed_s <= until_s and entry["start_s"] < fault["end_s"] + RELISTED_S):
            return True
        if listed_s <= fault["end_s"]:
            listed_until_s = fault["end_s"] + RELISTED_S
    return False


def check(record: list[Entry]) -> Verdict:
    books = Books(record)
    rules = [
        commands,
        payments,
        ids,
        histories,
        balances,
        audits,
        *answers.RULES,
        *deliveries.RULES,
        *events.RULES,
        *payouts.RULES,
        *seeds.RULES,
    ]
    single_tries = [e["end_s"] - e["start_s"] for e in record if e["about"].get("must_succeed")]
    counts = {
        "commands": sum(bool(entry["arguments"]) for entry in record),
        "killed": sum(entry["code"] == KILLED for entry in record),
        "payments": len(books.payments),
        "single_tries": len(single_tries),
        "slowest_single_try_ms": round(1000 * max(single_tries, default=0)),
        "restores": len(books.answers("restore")),
        "audits": len(books.answers("audit")),
        "faults": len(books.answers("fault")),
        "refusals": sum(bool(payment.refusals) for payment in books.payments.values()),
        "amendments": sum("drops" in entry["about"] for entry in books.answers("amend")),
        "finished_by_id": len(books.answers("finish")),
        "early_ids": len(books.answers("mint", "prepare")),
        "complete_balances": len(answers.complete_balances(books)),
        "frozen_balances": sum(bool(e["answer"].get("frozen")) for e in answers.complete_balances(books)),
        "slowest_repair_s": round(
            max((e["end_s"] - e["start_s"] for e in books.answers("repair")), default=0)
        ),
        "return_s": round(sum(e["end_s"] - e["start_s"] for e in books.answers("return"))),
        "final_proofs": sum(entry["answer"]["final"] for entry in books.answers("proof")),
        "webhooks": len(books.answers("webhook")),
    }
    return Verdict([violation for rule in rules for violation in rule(books)], counts)
