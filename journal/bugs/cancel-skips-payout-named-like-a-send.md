# cancel-skips-payout-named-like-a-send

**Found by** an independent tester (a model) of sends.

**How it showed.** A `send` waited at one copy under the name of a payout that waited at another. `cancel` of that name exited 0, and a `sync` paid the payout.

**Cause.** `cancel` did not read the archive if the id was that of one of the folder's sends, or had paid.

**Fix.** It always reads the archive. If part of that cannot be read, it says so, and fails if it knows a payout of that name.

**Test.** `a_cancel_stops_a_payout_whose_name_has_also_paid_as_a_send` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** A reading of the archive for every `cancel`.
