# A spend was saved although it was first sent after its parent read as burnt

**Found by** an independent tester (a model) of the stated limits.

**How it showed.** With no fault, an owner tipped the parent's group, burnt the parent, read it as burnt, and then sent the child. It was saved.

**Cause.** A member counted vouches that came before the write. They quoted the child's signature, which shows only that they are later than the signing.

**Fix.** Tips, relays and unasked vouches are deleted. A member asks the parents' groups itself, under a fresh id, once it has the write.
Dropping only the early vouches would not have done: one that is held up in the network cannot be told from a fresh one.

**Tests.** `vouches_from_before_a_burn_do_not_pass_a_write_that_is_sent_after_it`. It was first written with a tip, and failed. Now that there are none, it replays old
answers. The simulator's `late-settle` now guards that promise, against the mutant `acknowledgements-as-vouches`.

**Cost.** Half a round trip for each payment: 3.5 with a prepared id, and 4.5 otherwise. A recipient with no routes pays a whole one. A lost write costs
a whole parent check more. A member that could not send for a while marks nothing meanwhile, and copies afterwards. If two others fall silent just then, the next payment waits for its resend: up to 13 round trips of 80 ms in a test, where 0.3.0 took 3. The wire format changed.
