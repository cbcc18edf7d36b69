# A first `send` on a fresh devnet once timed out (unexplained)

It was seen once, in the set-up of a test, and over 1,200 later tries did not repeat it. The cause is unknown, so there is no fix and no test.
The account is in [checking wallets](../user-checks.md#two-stray-failures).

The clashes of ports that have since been fixed, [between devnets](ports-taken-between-tests.md) and [between turnover tests](turnover-tests-share-ports.md), do not explain it, by reading. A node's port is its own while it runs, and a devnet
is ready only once all its nodes serve. So a clash ends a devnet before any `send`.

Release 0.5.0 at `ff6df764` did not repeat it either, on 200 fresh devnets of 7 or 12 nodes. Three ran at a time on 4 shared cores, at a load average of 34 to 84. Each paid as soon as it was ready.
All 200 sends succeeded, in 0.28 s at the median and 0.48 s at most.

No test can be marked as expected to fail: it would have to fail each time, and no trigger is known. A fault that we chose would show that fault, and not this. Every test that pays on a fresh devnet is a further try, and fails if it recurs.
