#!/usr/bin/env python3
"""Times a served view key, and then `send all`, with so many uncollected payments: coins.py THISTLE PAYMENTS..."""

import sys
import time

from rig import TOKEN, Thistle, median_ms

IDLE_SECONDS = 10
thistle = Thistle(sys.argv[1])
for payments in map(int, sys.argv[2:]):
    with thistle.devnet():
        (payer, _), (shop, _) = thistle.create("payer", payments), thistle.create("shop")
        thistle.watch("eye", "shop")
        with thistle.serve("eye") as eye:
            print(f"{payments} payments: {thistle.pay_out('payer', 'sales', [shop] * payments)}", flush=True)
            while eye.ask("/v1/balance")["spendable"] < payments * TOKEN:
                time.sleep(0.2)
            complete = sum(eye.ask("/v1/balance")["complete"] for _ in range(5))
            print(f"  {complete} of the first 5 balances are complete", flush=True)
            for path in ("/v1/balance", "/metrics", "/v1/status"):
                print(f"  {path}: {median_ms(lambda: eye.text(path), 5):.1f} ms", flush=True)  # noqa: B023
            before = eye.cpu_seconds()
            time.sleep(IDLE_SECONDS)
            print(f"  idle: {(eye.cpu_seconds() - before) / IDLE_SECONDS:.0%} of a core, {eye.mib()} MiB", flush=True)
        sent = thistle.wallet("shop", "send", payer, "all")
        assert sent.json()["amount"] == payments * TOKEN == thistle.wallet("payer", "sync").json()["spendable"]
        print(f"  send all: {sent}", flush=True)
