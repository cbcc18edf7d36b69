# stuck-send-blocks-paying-anew

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** A `send` that was stuck in a stalled cell barred that amount to that address under any new `--id`. Its `cancel` only timed out.

**Cause.** The guard against a retyped send named two remedies, and neither can end such a payment.

**Fix.** A new `--id` is told once that both are paid if the cell reopens, and pays when it is run again. A `cancel` that times out behind an intent says that the payment can no longer be stopped.

**Test.** `a_new_id_passes_an_equal_send_that_is_stuck_once_its_user_has_been_warned` in `crates/thistle/tests/commands/stalled_payouts.rs`.

**Cost.** A look at the log before that guard refuses.
