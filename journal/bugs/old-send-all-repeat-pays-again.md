# old-send-all-repeat-pays-again

**Found by** an independent tester (a model) of payments.

**How it showed.** A `send all` of 0.3.0 was killed. After the upgrade more money came in, and the repeat paid both sums.

**Cause.** That release did not record that the amount stood for `all`, so the repeat found no send like it.

**Fix.** `send all` is refused while 0.3.0 has left any send with no id to that address untold, whether it waits or has paid. Taking it for a repeat would report success for what may have been a smaller payment. Releases before 0.3.0 stored no id for such a send. `send all` is refused while one of theirs to that address is under way.

**Tests.** `send_all_pays_nothing_until_what_0_3_0_left_half_done_has_been_told` and `send_all_pays_nothing_while_what_0_2_0_left_half_done_waits`, in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** `send all` reads the local history once.

**What is left.** Once such a send of 0.2.0 has finished, in its own run or in a `sync`, nothing records that its user was never told, and a repeat is a new payment.
`send_all_pays_nothing_after_a_sync_has_finished_what_0_2_0_left` shows it, and is expected to fail.
