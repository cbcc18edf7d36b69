#!/usr/bin/env python3
"""Times every command and API call that a wallet's size could slow down: calls.py THISTLE

Beside a small wallet stands one with ten times the usual: 100,000 payments in and 100,000 out, 1,000 addresses
and 10,000 invoices. Its view key is timed while 20,000 of those payments are uncollected coins.
"""

import itertools
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from rig import NETWORK, TOKEN, Server, Thistle, median_ms, rows, strangers

thistle = Thistle(sys.argv[1])
numbers = itertools.count()
Times = dict[str, float]


def fresh() -> str:
    return f"n{next(numbers)}"


def time_reading(server: Server, peer: str, label: str) -> Times:
    paths = [
        *("/", "/health", "/metrics", "/v1/status", "/v1/balance", "/v1/balance?check_coins=true", "/v1/address"),
        *("/v1/events", "/v1/events?order=log", "/v1/history", "/v1/history?search=nowhere", "/v1/history.csv"),
        *("/v1/invoices", "/v1/invoices?status=paid", "/v1/invoice?reference=bill0", "/v1/payouts", "/v1/payments"),
        *("/v1/payment?id=first", f"/v1/twins?to={peer}&amount=5"),
    ]
    return {label + it.replace(peer, "A"): median_ms(lambda: server.text(it), 3) for it in paths}  # noqa: B023


def time_writing(server: Server, peer: str, key: str) -> Times:
    one = {"to": peer, "amount": 1}
    proof = server.ask(f"/v1/proofs/{key}")["proof"]
    bodies: dict[str, Callable[[], Any]] = {
        "/v1/addresses": lambda: {"label": "0"},
        "/v1/invoices": lambda: {"reference": fresh()},
        "/v1/payment-ids": dict,
        "/v1/payments": lambda: {"id": fresh(), **one},
        "/v1/batch-payments": lambda: {"id": fresh(), "recipients": [one] * 10},
        "/v1/payments/unused/cancel": dict,
        "/v1/payments/other/prepare": dict,
        "/v1/payouts": lambda: {"id": fresh(), "again": True, "rows": [one] * 10},
        "/v1/payouts/file?id=dry&mode=dry_run": lambda: rows("dry", strangers(peer, 10)),
        "/v1/proofs": lambda: {"proof": proof},
    }
    times = {"POST " + it: median_ms(lambda: server.text(it, body()), 3) for it, body in bodies.items()}  # noqa: B023
    return times | {"/v1/proofs/KEY": median_ms(lambda: server.text(f"/v1/proofs/{key}"), 3)}


def time_commands(peer: str, key: str, words: str) -> Times:
    with open("few.csv", "w") as file:
        file.write(rows("few", strangers(peer, 10)))
    commands = [
        *("address", "sync", "balance", "history", "history --csv", "history --search nowhere", "payouts", "view-key"),
        *(f"send {peer} 0.000007", "cancel unused2", "payout few.csv --dry-run", "payout few.csv --id few"),
        *(f"prove {key}", f"note {key}", "verify --to-genesis"),
    ]
    times = {}
    for command in commands:
        run = thistle.wallet("owner", *command.split(), as_json=False)
        times[command.replace(peer, "A").replace(key, "KEY")] = 1000 * run.seconds
    return times | {"restore": 1000 * thistle.wallet("again", "restore", *NETWORK, given=words).seconds}


def measure(payments: int, addresses: int) -> Times:
    (peer, _), (_, words) = thistle.create("peer", payments), thistle.create("owner", 2 * payments)
    thistle.watch("eye", "owner")
    with thistle.serve("owner") as owner, ThreadPoolExecutor(32) as pool:
        own = [owner.ask("/v1/addresses", {"label": str(it)})["address"] for it in range(addresses)]
        list(pool.map(lambda it: owner.ask("/v1/invoices", {"reference": f"bill{it}"}), range(payments // 10)))
        thistle.pay_out("peer", "sales", itertools.islice(itertools.cycle(own), payments * 4 // 5))
        owner.await_balance((2 * payments + payments * 4 // 5) * TOKEN)
    key = thistle.wallet("owner", "send", peer, "1", "--id", "first").json()["key"]
    payees = strangers(peer, payments // 10)
    for month in range(10):
        thistle.pay_out("owner", f"month{month}", payees)
    thistle.pay_out("peer", "late", own[:1] * (payments // 5))
    thistle.wallet("eye", "sync")
    with thistle.serve("eye") as eye:
        eye.await_balance((2 * payments - 1) * TOKEN)
        times = time_reading(eye, peer, "view key ")
    times["sync that collects"] = 1000 * thistle.wallet("owner", "sync").seconds
    with thistle.serve("owner") as owner:
        owner.await_balance((2 * payments - 1) * TOKEN)
        times |= time_reading(owner, peer, "") | time_writing(owner, peer, key)
    return times | time_commands(peer, key, words)


def on_new_network(payments: int, addresses: int) -> Times:
    with thistle.devnet():
        return measure(payments, addresses)


small, large = on_new_network(100, 1), on_new_network(100_000, 999)
print("ms: small, large")
for name in sorted(large, key=lambda it: small[it] - large[it]):
    print(f"{small[name]:.0f} {large[name]:.0f} {name}")
