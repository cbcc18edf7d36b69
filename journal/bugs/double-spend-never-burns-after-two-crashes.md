# Two crashes within 3 s lose half of a double spend

**Found by** an independent tester (a model) of spends.

**How it showed.** One half was saved at 5 members. The other reached the 2 that were cut off, which crashed 2 s later. The key never burnt.

**Cause.** A write that waited for its parents, a seal or its group was in memory only, for 3 s.

**Fix.** A spend of money that its first turn does not finish goes to disk in that turn, if the fixed room allows. Its row is deleted when it ends. It still has to wait 3 s, or meet a restart, before it outlasts a refusal.
A crash before that one sync loses the write, as if its datagram had been lost.

**Test.** `a_half_outlives_crashes_that_follow_the_turn_which_took_it`, in `crates/node/tests/node/kept.rs`. A test beside it asserted the cause: that a payment and refused junk never reach the disk. It now asserts that they are gone half a second after their answers.

**Cost.** A write without certificates costs each member one more row, its deletion and perhaps one sync. Junk holds a place in the room while it is checked. A write whose certificates fit costs nothing more.

| Attempt | Outcome |
|---|---|
| Store a ticket's draw at once too | A restart then brought draws back. One test of burnt tickets and one of joins failed, and both pass unchanged now that draws wait 3 s as before. |
| Set `KEEP_AFTER` to zero | Not built: all refused junk would be checked again for a minute. |
| Store at the first resend | Not built: it leaves a window of up to 1.2 s. |
