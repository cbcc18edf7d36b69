# A liar could keep a stalled cell shut (fixed in part)

**Found by** reading the manual, which stated it. A test then showed it.

**How it showed.** In a stalled cell, one lying member asked for binding reports at every change. The survivors came to owe views whose members then left, and the cell stayed shut when its real members returned.

**Cause.** One member's word that it could seal was enough to make a reporter bind itself.

**Fix.** It takes `f+1` members of the present group, in the same view. The reporter counts itself.

**Test.** `a_liar_that_asks_for_binding_reports_at_every_change_keeps_no_cell_shut`, in `crates/handover/tests/handover/excuses.rs`.

**Cost.** After a long stall, the seal waits for the third member that could seal, and not the first.

**Still open.** If liars belong to the base, and their voices are just those that it lacks, they can report in each view and never bind themselves. Honest members then rightly see that they could seal.
`nor_does_one_that_offers_the_deciding_voice_and_never_binds_it` shows it, and is marked as expected to fail. It takes a group with more than `f` members down or lying for the length of the stall.

We considered making those who had failed to bind themselves go first from then on. But a liar can bind itself to one honest member alone. That member really seals, the others cannot tell how many
did, and the view is rightly owed. To rule that out the group would have to agree on whether a view was sealed, which is consensus.
