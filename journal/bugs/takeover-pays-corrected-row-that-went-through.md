# takeover-pays-corrected-row-that-went-through

**Found by** an independent tester (a model) of payouts.

**How it showed.** A takeover found that the old rows had paid, and paid their corrections too, since amounts and memos both differed.

**Cause.** Rows with different memos always counted as different payments.

**Fix.** With `--ignore-unfinished`, a row is refused if it shares its address, or its amount and memo, with a row that a takeover has found paid.

**Test.** `a_takeover_refuses_the_correction_of_a_row_that_it_finds_paid` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** An unrelated payout to such an address needs `--again` if it is given `--ignore-unfinished`, unless its month excuses it. The users of `checks/user`, who pass that flag by habit, add `--again` when they are told so.
