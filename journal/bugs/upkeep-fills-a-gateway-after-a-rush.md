# A gateway stays slow for minutes after a minute of overload

**Open.** **Found by** `thistle-lab gateway --wallets 1250 --mbit-per-s 8 --rush-per-s 80`, and with 40.

**How it shows.** Every payment of the rush is seen within 73 s of the last. But one that is made through the gateway 10 s later takes over a minute.

**Cause.** Not traced in this build. Probably each wallet's logging, which the rush put off, then fills the line. The gateway gives all connections equal turns, and a payment needs several.

It is not [the hurry that waited for leisure](quiet-minute-stops-invoices.md). With that fixed, one run at 80 still failed.

An earlier build, which passed on every push, did not recover at 100 a second. Its line passed two minutes, so requests timed out in it. Watches lapsed too, and each new one brought its notes again. Nothing yet bounds the line's length.

**Left to try.** Let a mark carry its batch's rank, and give upkeep an eighth of the gateway, as [on a host's link](../marks-at-a-gateway.md). The log would have to rank its requests first. Drop what has waited for longer than a wallet does.

**Test.** `a_gateway_carries_payments_again_soon_after_a_minute_of_overload` is expected to fail, and is run only on request.
