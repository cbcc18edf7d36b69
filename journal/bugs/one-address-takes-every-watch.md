# one-address-takes-every-watch

**Found by** an independent tester (a model) of the wires.

**How it showed.** One socket took all of each node's watches, and a shop then heard of payments 22 to 28 s late. The tester suspected the same of held checks, and a test confirmed it.

**Cause.** Both tables were first come, first served. Watches were also counted by inbox, though each inbox holds 16.

**Fix.** A full table frees an eighth of its places. Subnets take turns to keep one, and so do their ports, so only the largest holders lose any: `crates/node/src/places.rs`.

**Test.** `one_address_that_watches_all_it_can_takes_no_watch_from_an_earlier_or_a_later_one` and `one_address_that_checks_all_it_can_keeps_no_other_check_from_being_held` in `crates/node/tests/node/shares.rs`.

**Cost.** Nothing until a table is full. Then two sorts of it, for each eighth that is filled again.

**Not chosen.** The backlog's rule, that a subnet takes only as much as it leaves. Watches last, so 17 subnets would fill the table, and one honest server could use only a part. Saying in the reply whether a watch was granted needs a new level.
