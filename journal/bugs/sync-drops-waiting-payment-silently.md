# sync-drops-waiting-payment-silently

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `sync` refused a waiting payment for lack of funds, said nothing, and exited 0. Its row left `history`.

**Cause.** A reloaded order has no caller to tell.

**Fix.** See [send-all-repeat-pays-again](send-all-repeat-pays-again.md). `sync`, and a `send` that succeeds, say `NOT PAID` for each untold payment that was refused, until that has been written out once.

**Test.** `a_sync_tells_of_the_waiting_payment_that_it_could_not_make` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** As there. An order that a server or a handle left is told only by the command during which it ends.
