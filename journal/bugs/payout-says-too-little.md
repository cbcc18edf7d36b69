# payout-says-too-little

**Found by** an independent tester (a model) of payouts.

**How it showed.** `--status` exited 0 with unpaid rows. A mistyped `cancel` said that no copy would pay. A takeover's dry run did not say what it would close.

**Cause.** Each told only of what it was asked.

**Fix.** `--status` fails unless every row is paid. The cancel of an unknown id names the payouts that are unfinished and not stopped; it still exits 0, since the id may wait at another copy. A dry run lists what it would close, as `takes_over` in JSON.

**Test.** Three tests in `crates/thistle/tests/commands/payout_answers.rs`, from `a_status_fails_while_a_row_is_unpaid`.

**Cost.** Scripts must read the output of a `--status` that exits 1.
