# A payout calls an unpaid request paid (open)

**Found by** an independent tester (a model) of the fixes to wallets. `send` paid one of two equal requests. A payout refused the other, and advised leaving it out.

It is the payouts' side of [equal requests being one](equal-requests-are-one.md), which has the cause, the failed attempt and the test.
