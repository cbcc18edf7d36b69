# `cancel --for-good` of a paid payment said that nothing exists

**Found by** an independent tester (a model).

**How it showed.** After `send --id rent`, `cancel rent --for-good` gave `not_found`, which a script takes for unpaid.

**Cause.** The command saw that the id was taken, and answered only that no payout has it.

**Fix.** It answers `conflict`, and says that a single payment has the id. So do the API and the library.

**Test.** `a_single_payment_that_has_paid_is_not_called_ended` in `crates/thistle/tests/commands/payout_stories.rs`, which pinned the wrong words.
