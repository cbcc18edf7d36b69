# Two crashes within 3 s lose half of a double spend (open)

**Found by** an independent tester (a model) of spends.

**How it showed.** One half was saved at 5 members. The other reached the 2 that were cut off, which crashed 2 s later. The key never burnt.

**Cause.** A write that waited for its parents, a seal or its group was in memory only, for 3 s.

**An attempt, not in the product.** It is in `experiments/unproven/attempt.patch`, with that for [a liar's words](one-liars-words-stop-the-network.md). The tester's script passes with it. But a fault test in `burnt_tickets.rs` relies on a restart forgetting a draw, and passed only once it was changed. Nobody has checked that. `a_join_beside_a_listed_cell_gets_its_seat_or_ends_unpaid` fails with it, untraced. Any write that its first turn does not finish goes to disk in that turn, if the fixed room allows. Its row is deleted when it ends. It still has to wait 3 s, or meet a restart, before it outlasts a refusal.
A crash before that one sync loses the write, as if its datagram had been lost.

**Test.** `a_half_outlives_crashes_that_follow_the_turn_which_took_it`, in `crates/node/tests/node/kept.rs`, is expected to fail. The test that a payment and refused junk never reach the disk asserts the cause. With the attempt it asserts that they are gone half a second after their answers.

**The attempt's cost.** A write without certificates costs each member one more row, its deletion and perhaps one sync. Junk holds a place in the room while it is checked. A write whose certificates fit costs nothing more.

**Rejected.** Setting `KEEP_AFTER` to zero would check all refused junk again for a minute. Storing at the first resend leaves a window of up to 1.2 s.
