# One busy copy kept the other out of the archive

Fixed in 0.5.0: in [one log](../events-without-an-order.md), each turn goes to the copy that has waited longest. At a shop the test is `no_copy_is_kept_from_billing_by_others_that_never_rest`. The rest is the account of 0.4.0.

**Found by.** An independent tester (a model) of shops.

**How it showed.** While one copy paid 12 times a second, the other could make no invoice, was never `complete`, and archived none of its payments.

**Cause.** The last writer uses round 0 of the next place, and so starts a few round trips ahead of anyone else. The loser tried again for ever, and kept its own readers out meanwhile. Fresh addresses, bookings and lifts starved likewise.

**Fix.** All writers go through `in_turn` (`turns.rs`), which lets readers in after each lost page. A writer that has lost twice raises a hand, a slot that the others peek at beside their pages, and they rest until it is lowered.
Two near copies could pass one hand between them and keep a third out, so there is a second for a writer that has lost four times. A copy also leaves out of its page the incoming payments that another has archived.

**Test.** `busy_copies_let_another_write_whether_it_is_as_near_or_far` and `a_command_gets_an_address_and_a_cancel_beside_a_busy_server`.

**Cost.** Two peeks beside each page after a run's first, which the page does not wait for. Up to two more lasting slots for a wallet whose copies have met. A writer that dies with its hand up holds the others back once, for 3 s, or 13 s with both hands.

**What was left until 0.5.0.** Writers that have raised the same hand still race each other. A hand in a stalled cell does nothing.
`many_busy_copies_let_a_far_one_write` in `crates/wallet/tests/wallet/crowds.rs` showed the first: five near copies kept a far one out for all of 30 s.

**Attempts that failed.** With a third hand, raised after eight losses, the far copy was still out after 30 s. With one raised after 8 s of waiting, it took 25 s. A fix needs a queue with a place for each writer.

**The end of it.** The wallet's log gives each turn to the copy that has waited longest, and the hands are gone. That test now passes.
