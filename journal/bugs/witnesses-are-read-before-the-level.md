# A node read its witnesses before it checked its store's level

**Found by** `a_fleet_rolls_to_the_next_level_and_no_payment_fails`, in one of two runs.

**How it showed.** A node was started on a store of a later level. It ran on, where it must exit and ask for an upgrade.

**Cause.** Stored witnesses were loaded first, which reads their keys' records. Those of a later level do not decode, so the store passed for damaged. It takes a payment that was under way at the stop.

**Fix.** They are loaded after the level has been checked.

**Test.** `a_store_of_a_later_level_is_refused_for_that_although_a_payment_was_under_way`, in `crates/node/tests/node/levels.rs`. With the old order it fails with "the store is damaged".

**Cost.** None.
