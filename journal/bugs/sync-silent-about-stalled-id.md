# sync-silent-about-stalled-id

**Found by** an independent tester (a model) of wallets, as a lead.

**How it showed.** `sync` exited 0 and said nothing, while a payment waited for the stalled cell of its id.

**Cause.** A sync does not wait for such an order, and so did not count it as unfinished.

**Fix.** `sync` names the id and exits 1, unless the id is being cancelled.

**Test.** `a_sync_fails_while_a_payment_waits_for_the_cell_of_its_id` in `crates/thistle/tests/commands/stalled_payouts.rs`.

**Cost.** None.
