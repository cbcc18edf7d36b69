# A sync that nobody answered took minutes

**Found by** an independent tester (a model) of the wallet's commands.

**How it showed.** With 7,000 coins and no node, `sync` ran for 176 s.

**Cause.** Each 1,024 coins, and each 256 parked notes, waited out a time-out of their own.

**Fix.** Once a peek has timed out with no other answered meanwhile, the remaining coins are left in doubt unasked. Parked notes are not tried if both a listing and the archive have failed.

**Test.** `a_sync_that_nobody_answers_ends_within_a_minute_however_much_it_has_to_ask`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** None.
