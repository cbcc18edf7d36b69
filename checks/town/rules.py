"""The rules, written from the manual. Each yields what broke it, and its name is that of the violation."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from town.facts import DAILY_TOKENS, INVOICE, LIMITED, WALLED, Facts, Said, is_command, is_old, rows
from user.books import name_of
from user.exits import broken, may_yet_pay, row_with
from user.fleet import SUPPLY_TOKENS
from user.program import KILLED, PATIENCE_S, Entry
from verdict import Verdict, Violation

Found = Iterator[str]
CODES = (0, 1, KILLED, 403, 404, 409, 422, 503, 504)
REPAIR_S = 600


def paid_once(facts: Facts) -> Found:
    """No list has a line twice, and all answers give it one key."""
    for entry in facts.answered("truth", "history", "events"):
        counts = Counter(row["amount"] for row in rows(entry, "received"))
        yield from (f"{name_of(entry)} has {amount} {n} times" for amount, n in counts.items() if n > 1)
    named = [(claim.entry, claim.amount, claim.key) for claim in facts.saying(Said.PAID) if claim.key]
    for entry, amount, key in [*named, *((it, row["amount"], row["key"]) for it, row in facts.receipts())]:
        if facts.truth.get(amount, key) != key:
            yield f"{name_of(entry)} gives {amount} another key than its recipient has"


def single_use_keys(facts: Facts) -> Found:
    yield from (f"{key} took {n} payments" for key, n in Counter(facts.truth.values()).items() if n > 1)


def nothing_invented(facts: Facts) -> Found:
    for entry, row in facts.receipts():
        if facts.lines.get(row["amount"]) != (entry["about"]["owner"], row["amount"], row["memo"]):
            yield f"{name_of(entry)} shows {row}, which nobody ordered"


def nothing_lost(facts: Facts) -> Found:
    said = [(claim.entry, claim.amount) for claim in facts.saying(Said.PAID, Said.TOO_LATE)]
    for entry, amount in [*said, *((entry, row["amount"]) for entry, row in facts.receipts())]:
        if amount not in facts.truth:
            yield f"{name_of(entry)} has {amount} as paid, and its recipient lacks it"


def recipient_told(facts: Facts) -> Found:
    """One sync brings all that was final when it began."""
    for entry in facts.answered("history"):
        about, seen = entry["about"], {row["amount"] for row in rows(entry, "received")}
        for payee, amount, _ in facts.lines.values():
            if payee == about["owner"] and amount not in seen and facts.final_s[amount] < about["synced_s"]:
                yield f"{name_of(entry)} lacks {amount}, final at {facts.final_s[amount]:.3f}"


def one_payment_an_id(facts: Facts) -> Found:
    for name, terms in facts.terms.items():
        if sum(any(amount in facts.truth for amount in each) for each in terms) > 1:
            yield f"{name} paid all of {terms}"


def all_or_none(facts: Facts) -> Found:
    for name, terms in facts.terms.items():
        if any(len({amount in facts.truth for amount in each}) > 1 for each in terms):
            yield f"{name} paid only some of its lines"


def cancels_hold(facts: Facts) -> Found:
    for claim in (claim for claim in facts.saying(Said.NEVER) if claim.amount in facts.truth):
        yield f"{name_of(claim.entry)} said that {claim.amount} can never be paid, and it was"


def refusals_hold(facts: Facts) -> Found:
    """No request here names a refusal, so only a command can ask again."""
    for entry, amount, _, _ in (claim for claim in facts.saying(Said.REFUSED) if claim.amount in facts.truth):
        again = (ask for ask in facts.asks[amount] if is_command(ask) and ask is not entry)
        if not any(entry["start_s"] < it["end_s"] and it["start_s"] < facts.final_s[amount] for it in again):
            yield f"{name_of(entry)} stopped {amount}, which was paid although no command asked again"


def true_exits(facts: Facts) -> Found:
    """A command that may yet pay does not exit 1."""
    for amount, asks in facts.asks.items():
        yield from broken(amount, asks, amount in facts.truth, row_with("amount", amount))


def no_denial(facts: Facts) -> Found:
    for entry, amount, _, _ in facts.saying(Said.NOT_YET, Said.REFUSED):
        if facts.final_s[amount] < entry["start_s"]:
            yield f"{name_of(entry)} calls {amount} unpaid, final at {facts.final_s[amount]:.3f}"


def true_balances(facts: Facts) -> Found:
    """A complete balance lies between the least and the most that was possible. The last are exact."""
    paid = facts.paid()
    for entry in (entry for entry in facts.answered("balance", "sync", "restore") if not is_old(entry)):
        about, answer, least, most = entry["about"], entry["answer"], 0, 0
        if not answer["complete"]:
            if about.get("last") or (entry["kind"] != "balance" and entry["code"] == 0):
                yield f"{name_of(entry)} is content with {answer}"
            continue
        for payee, amount, _ in paid:
            surely = amount * bool(about.get("last") or facts.final_s[amount] < entry["start_s"])
            maybe = amount * (facts.asked_s[amount] < entry["end_s"])
            if payee == about["owner"]:
                least, most = least + surely, most + maybe
            elif facts.payer[amount] == about["owner"]:
                least, most = least - maybe, most - surely
        held = 0 if about.get("last") else answer["pending"] + answer["frozen"]
        if not least <= answer["spendable"] + held <= most:
            yield f"{name_of(entry)} shows {answer}, not {least}..{most}"


def copies_agree(facts: Facts) -> Found:
    """In the end every copy with the seed lists just what its owner paid, and no lost coin."""
    for entry in (entry for entry in facts.answered("history") if entry["about"]["last"]):
        due = Counter(it.amount for it in facts.paid() if facts.payer[it.amount] == entry["about"]["owner"])
        sent = Counter(row["amount"] for row in rows(entry, "sent"))
        if sent != due or rows(entry, "lost"):
            yield f"{name_of(entry)} adds {list(sent - due)}, lacks {list(due - sent)}, or has a lost coin"


def true_proofs(facts: Facts) -> Found:
    lines = {facts.truth[line.amount]: line for line in facts.paid()}
    for entry in facts.answered("proof"):
        about, answer, line = entry["about"], entry["answer"], lines.get(entry["about"]["key"])
        is_true = line and line == (about.get("to", line.payee), answer["amount"], answer["memo"])
        if not is_true or not answer["final"]:
            yield f"a proof at {entry['start_s']:.3f} says {answer} of {line}, for {about}"


def true_invoices(facts: Facts) -> Found:
    """An invoice counts every final part or is unknown, and outlives its server's crashes."""
    parts, made = _parts(facts), set[tuple[str, str]]()
    for entry in facts.entries("invoice"):
        about, answer = entry["about"], entry["answer"]
        if entry["code"] == 404 and (about["folder"], about["reference"]) in made:
            yield f"{name_of(entry)} has lost its invoice"
        if not answer:
            continue
        made.add((about["folder"], about["reference"]))
        own, received, status = parts[INVOICE + about["reference"]], answer["received"], answer["status"]
        least = sum(n for n in own if facts.final_s[n] < entry["start_s"]) * (status != "unknown")
        most = sum(n for n in own if facts.asked_s[n] < entry["end_s"])
        if not least <= received <= most or (status == "paid") != (received >= about["amount"]):
            yield f"{name_of(entry)} is {status} with {received}, not {least}..{most} of {about['amount']}"


def one_completion(facts: Facts) -> Found:
    """Exactly one event completes a covered invoice, and none any other."""
    parts = _parts(facts)
    due = {INVOICE + it["about"]["reference"]: it["about"]["amount"] for it in facts.entries("invoice")}
    covered = {memo for memo, amount in due.items() if sum(parts[memo]) >= amount}
    for entry in facts.answered("events"):
        done = Counter(it["memo"] for it in entry["answer"]["events"] if it.get("completes_invoice"))
        own = (it for it in facts.answered("invoice") if it["about"]["folder"] == entry["about"]["folder"])
        owed = covered & {it["answer"]["memo"] for it in own} if entry["about"].get("last") else set()
        for memo in (memo for memo in done.keys() | owed if done[memo] != (memo in covered)):
            yield f"{name_of(entry)} completes {memo} {done[memo]} times"


def steady_events(facts: Facts) -> Found:
    """A list has no gaps. An event has one id and one meaning at every copy, and the last lists have all."""
    meanings, names = dict[str, object](), dict[object, str]()
    for entry in facts.answered("events", "webhook"):
        owner, events = entry["about"]["owner"], entry["answer"]["events"]
        if entry["kind"] == "events" and [it["sequence"] for it in events] != [*range(1, len(events) + 1)]:
            yield f"{name_of(entry)} has a gap"
        for event in (it for it in events if it["type"] == "received" or it.get("completes_invoice")):
            name, meaning = event["id"], (event["amount"], event["memo"], event["completes_invoice"])
            if (meanings.setdefault(name, meaning), names.setdefault(meaning, name)) != (meaning, name):
                yield f"{name_of(entry)} has {event}, which had another id or meaning"
        if entry["about"].get("last"):
            due = {line.amount for line in facts.paid() if line.payee == owner}
            if lacking := due - {event["amount"] for event in events}:
                yield f"{name_of(entry)} has no event for {sorted(lacking)}"


def webhooks_arrive(facts: Facts) -> Found:
    posts = [it for it in facts.answered("webhook") if it["about"]["taken"] and it["about"]["signed"]]
    posted = {(it["about"]["folder"], event["id"]) for it in posts for event in it["answer"]["events"]}
    for entry in (entry for entry in facts.answered("events") if entry["about"].get("last")):
        for event in entry["answer"]["events"]:
            if (entry["about"]["folder"], event["id"]) not in posted:
                yield f"{name_of(entry)} lists {event['id']}, which no signed post delivered"


def daily_limit(facts: Facts) -> Found:
    own = (it.amount for it in facts.paid() if facts.asks[it.amount][0]["about"]["folder"].endswith(LIMITED))
    if (total := sum(own)) > DAILY_TOKENS * 10**6:
        yield f"the limited token paid {total}"


def sound_supply(facts: Facts) -> Found:
    """Every audit adds up to the supply, with no fault and no burnt key. Only tickets destroy money."""
    tickets = sum({it["about"]["node"]: it["about"]["price"] for it in facts.entries("join")}.values())
    for entry in facts.answered("audit"):
        answer = entry["answer"]
        total = answer["unspent"] + answer["destroyed"] + answer["unverified_value"]
        is_off = entry["about"].get("last") and (answer["destroyed"] != tickets or answer["unfinished"])
        if answer["faults"] or answer["burnt_keys"] or total != SUPPLY_TOKENS * 10**6 or is_off:
            yield f"{name_of(entry)} gave {answer}"


def sound_coins(facts: Facts) -> Found:
    """While other copies pay, a coin may have been spent."""
    for entry in facts.answered("verify"):
        allowed = {"sound"} if entry["about"].get("last") else {"sound", "spent"}
        standings = {coin["standing"] for coin in entry["answer"]["coins"]}
        if entry["answer"]["faults"] or standings - allowed:
            yield f"{name_of(entry)} found {sorted(standings)} and {entry['answer']['faults']}"


def no_guess(facts: Facts) -> Found:
    for fault in (fault for fault in facts.entries("fault") if fault["about"]["no_quorum"]):
        yield from (f"{amount} was paid while no group could answer" for amount in _paid_during(facts, fault))


def repaired(facts: Facts) -> Found:
    for entry in (it for it in facts.entries("repair") if it["end_s"] - it["start_s"] > REPAIR_S):
        yield f"node {entry['about']['node']} was not replaced in {REPAIR_S} s"


def progress(facts: Facts) -> Found:
    """Nothing crashes, hangs or gives an undocumented code, and on a whole network all succeeds."""
    for entry in facts.record:
        is_documented = entry["code"] in CODES or may_yet_pay(entry)
        if entry["kind"] == "failure":
            yield entry["about"]["what"]
        elif not is_documented or (entry["code"] and entry["about"].get("last")):
            yield f"{name_of(entry)} ended with {entry['code']}: {entry['error']}"
        elif entry["arguments"] and entry["end_s"] - entry["start_s"] >= PATIENCE_S:
            yield f"{name_of(entry)} hung"


def _parts(facts: Facts) -> defaultdict[str, list[int]]:
    parts = defaultdict(list)
    for line in facts.paid():
        parts[line.memo].append(line.amount)
    return parts


def _paid_during(facts: Facts, fault: Entry) -> list[int]:
    asked = (amount for amount, at_s in facts.asked_s.items() if at_s > fault["start_s"])
    return [amount for amount in asked if facts.final_s[amount] < fault["end_s"]]


RULES = [
    paid_once,
    single_use_keys,
    nothing_invented,
    nothing_lost,
    recipient_told,
    one_payment_an_id,
    all_or_none,
    cancels_hold,
    refusals_hold,
    true_exits,
    no_denial,
    true_balances,
    copies_agree,
    true_proofs,
    true_invoices,
    one_completion,
    steady_events,
    webhooks_arrive,
    daily_limit,
    sound_supply,
    sound_coins,
    no_guess,
    repaired,
    progress,
]


def check(record: list[Entry], must_see: tuple[str, ...] = ()) -> Verdict:
    facts = Facts(record)
    paid = [claim for claim in facts.saying(Said.PAID) if claim.entry["kind"] in ("send", "payout")]
    faults = facts.entries("fault")
    counts = {
        "commands": sum(bool(entry["arguments"]) and entry["kind"] != "webhook" for entry in record),
        "payments": len(facts.truth),
        "node_faults": sum("folder" not in fault["about"] for fault in faults),
        "server_stops": sum("folder" in fault["about"] for fault in faults),
        "stopped": len({claim.amount for claim in facts.saying(Said.NEVER, Said.REFUSED)}),
        "paid_by_gateway": len({it.amount for it in paid if it.entry["about"]["folder"].endswith(WALLED)}),
        "served_rows": len({it.amount for it in paid if it.entry["arguments"] == ["payouts"]}),
        "paid_invoices": len(
            {it["answer"]["memo"] for it in facts.answered("invoice") if it["answer"]["status"] == "paid"}
        ),
        "refused_slips": sum(entry["code"] in (1, 409) for entry in facts.entries("slip")),
        "over_limit": sum(entry["code"] == 403 for entry in record),
        "complete_balances": sum(it["answer"].get("complete", 0) for it in facts.answered("balance", "sync")),
        "proofs": len(facts.answered("proof")),
        "audits": len(facts.answered("audit")),
        "verifies": len(facts.answered("verify")),
        "paid_in_stall": sum(
            len(_paid_during(facts, it)) for it in faults if it["about"]["fault"] == "stall"
        ),
        "old_ids_repeated": len(
            {it.entry["about"]["id"] for it in paid if it.amount in facts.old and not is_old(it.entry)}
        ),
    }
    # A run that stuck has no truth, against which every payment would look lost.
    is_counted = any(entry["about"].get("last") for entry in facts.entries("audit"))
    found = [
        Violation(rule.__name__, it) for rule in (RULES if is_counted else [progress]) for it in rule(facts)
    ]
    found += [Violation("coverage", f"{name} is 0") for name in ("payments", *must_see) if not counts[name]]
    return Verdict(found, counts)
