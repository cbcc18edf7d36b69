# refused-payout-stops-another

**Found by** an independent tester (a model) of shops.

**How it showed.** A request with `ignore_unfinished` got 403, and stopped an unrelated payout that was running.

**Cause.** `vet` refused every other waiting batch before the rules and the limit were asked.

**Fix.** Only the booking's own entry closes batches. The drafts of 0.2.0, which have no booking, are still stopped first.

**Test.** `a_run_that_is_not_accepted_starts_and_stops_no_order` in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** A refused takeover leaves the old rows waiting, and `unknown` in their folder, so the manual begins with `cancel`. It saves one record for each waiting batch.
