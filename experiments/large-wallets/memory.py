#!/usr/bin/env python3
"""A served treasury makes payouts to a served shop, and both show their memory: memory.py THISTLE PAYOUTS ROWS"""

import sys
import time

from rig import TOKEN, Thistle, rows

thistle, payouts, count = Thistle(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
with thistle.devnet():
    thistle.create("payer", payouts * count)
    address, _ = thistle.create("shop")
    with thistle.serve("payer") as payer, thistle.serve("shop") as shop:
        start = time.monotonic()
        for number in range(1, payouts + 1):
            file = rows(f"run {number}", [address] * count)
            while payer.ask("/v1/balance")["spendable"] > (payouts - number) * count * TOKEN:
                try:
                    payer.text(f"/v1/payouts/file?id=run{number}&mode=pay&again=true", file)
                except RuntimeError as error:
                    if '"outcome_unknown"' not in str(error):
                        raise
            shop.await_balance(number * count * TOKEN)
            seconds = time.monotonic() - start
            print(f"{number * count:8} payments {seconds:5.0f} s: treasury {payer.mib()} MiB, shop {shop.mib()} MiB", flush=True)
