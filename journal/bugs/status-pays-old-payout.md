# status-pays-old-payout

**Found by** an independent tester (a model) of payouts.

**How it showed.** After a killed payout of 0.2.0, `--status` and a refused run paid its rows.

**Cause.** That of [takeover-of-old-payout-pays-both](takeover-of-old-payout-pays-both.md).

**Fix.** The same.

**Test.** The tester's script, which kills 0.2.0 at each of its syncs.

**Cost.** None.
