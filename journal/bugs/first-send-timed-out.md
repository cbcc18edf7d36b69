# A first `send` on a fresh devnet once timed out (unexplained)

It was seen once, in the set-up of a test, and over 1,200 later tries did not repeat it. The cause is unknown, so there is no fix and no test.
The account is in [checking wallets](../user-checks.md#two-stray-failures).
