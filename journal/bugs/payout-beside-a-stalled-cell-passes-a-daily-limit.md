# payout-beside-a-stalled-cell-passes-a-daily-limit

**Found by** an independent tester (a model) of payouts as objects, before they were released.

**How it showed.** With a cell stalled, a token with `--daily-limit bot=100` posted four payouts of 90 tokens, and 345 were paid.

**Cause.** A token is charged for the ids of a payout's batches. The run skipped the unreachable rows, and paid the others in smaller batches with other ids. The charged ids could then never pay, so their charges were freed. A batch is also no stored order any more, so one that was proposed and undecided looked like one that nobody had ordered. That was read in the code, and not seen.

**Fix.** Within one version a new cut always lies inside an earlier batch. So a charge counts for what its parts have taken, and stays while this copy has proposed any.

Asking the limit again for each cut lost: the first charge is still held then, so an honest payout near the limit would be refused.

**Test.** `a_run_skips_and_names_the_row_whose_inboxes_are_stalled` in `crates/wallet/tests/wallet/refused_payouts.rs` checks what the wallet tells the limit. The whole scene was run by hand on the real programs.

**Cost.** Parts that another copy pays during the token's run count against the token too.
