# takeover-of-a-finished-payout-pays-again

**Found by** an independent tester (a model) of payouts.

**How it showed.** A payout was cancelled and listed, and each row got a new amount and memo. A retry of the killed job then paid the old file, and the takeover paid the new one.

**Cause.** A takeover that closes nothing was compared with finished payouts only by amounts and memos.

**Fix.** For a payout that was ever cancelled, an address is enough. That is the first of the manual's steps. It is not so for all payouts, since [scripts pass the option in every run](../counting-rows.md).

**Test.** `a_takeover_corrects_nothing_of_a_cancelled_payout_that_a_retry_has_finished` in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** New rows for those addresses are paid without `--ignore-unfinished`, unless they are a later month's.
