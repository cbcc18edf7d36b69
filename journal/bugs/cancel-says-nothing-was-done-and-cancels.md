# cancel-says-nothing-was-done-and-cancels

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A `cancel` timed out behind a running payout and said "Nothing was done", but the payout had carried it out.

**Cause.** It passed on the message of any command that waits for the folder, although it had posted its id.

**Fix.** It says that the cancel may have been carried out, and to repeat it. It costs nothing.

**Test.** `a_cancel_that_has_waited_in_vain_does_not_say_that_nothing_was_done` in `crates/thistle/tests/commands/payout_answers.rs`.
