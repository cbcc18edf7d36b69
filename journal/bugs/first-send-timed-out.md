# A first `send` on a fresh devnet once timed out (unexplained)

It was seen once, in the set-up of a test, and over 1,200 later tries did not repeat it. The cause is unknown, so there is no fix and no test.
The account is in [checking wallets](../user-checks.md#two-stray-failures).

The clashes of ports that have since been fixed, [between devnets](ports-taken-between-tests.md) and [between turnover tests](turnover-tests-share-ports.md), do not explain it, by reading. A node's port is its own while it runs, and a devnet
is ready only once all its nodes serve. So a clash ends a devnet before any `send`.
