# old-send-all-repeat-pays-again

**Found by** an independent tester (a model) of payments.

**How it showed.** A `send all` of 0.3.0 was killed. After the upgrade more money came in, and the repeat paid both sums.

**Cause.** That release did not record that the amount stood for `all`, so the repeat found no send like it.

**Fix.** `send all` is refused while 0.3.0 has left any send with no id to that address untold, whether it waits or has paid. Taking it for a repeat would report success for what may have been a smaller payment. Releases before 0.3.0 stored no id for such a send. `send all` is refused while one of theirs to that address is under way.

**Tests.** `send_all_pays_nothing_until_what_0_3_0_left_half_done_has_been_told` and `send_all_pays_nothing_while_what_0_2_0_left_half_done_waits`, in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** `send all` reads the local history once.

## After a sync

Once a `sync` had finished such a send of 0.2.0, nothing recorded that its user was never told, and a repeat was a new payment.

**Fix.** A wallet that opens with such a send under way records its terms, where 0.3.0 kept its minted ids. The first repeat, of `all` or of the amount, pays nothing and says why.

**Tests.** `send_all_pays_nothing_after_a_sync_has_finished_what_0_2_0_left` and `a_send_that_0_2_0_left_and_a_sync_has_finished_stops_one_repeat`, in the same file.

**Cost.** One refusal of a payment that may be meant anew. A send that an earlier release finished itself, before the upgrade, left nothing to go by.
