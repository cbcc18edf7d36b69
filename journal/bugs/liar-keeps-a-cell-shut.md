# A liar could keep a stalled cell shut (fixed in part; the rest is a limit)

**Found by** reading the manual, which stated it. A test then showed it.

**How it showed.** In a stalled cell, one lying member asked for binding reports at every change. The survivors came to owe views whose members then left, and the cell stayed shut when its real members returned.

**Cause.** One member's word that it could seal was enough to make a reporter bind itself.

**Fix.** It takes `f+1` members of the present group, in the same view. A member may also go by [its own judgement](../binding-late.md).

**Test.** `a_liar_that_asks_for_binding_reports_at_every_change_keeps_no_cell_shut`, in `crates/handover/tests/handover/excuses.rs`.

**Cost.** After a long stall, the seal waits for the third member that could seal, and not the first.

**The limit.** If liars belong to the base, and their voices are just those that it lacks, they can report in each view and never bind themselves. Honest members then rightly see that they could seal.
`one_that_offers_the_deciding_voice_and_never_binds_it_can_keep_the_cell_shut` pins it. It takes a group with more than `f` members down or lying for the length of the stall.

**Why the rest cannot be fixed.** A view that may have been in use, and has lost `f+1` members for good, can never be ruled out. The test's views all end so. The only way out is for none of them to be one that may have been in use.

1. Let the liar be honest. The base can then be heard, so the cell must reopen in that view, and may save spends there. So the honest members must bind themselves.
2. The last of the needed voices to bind itself may be the liar's, and it can do so towards some members only: those that later vanish. They seal, and save a spend with `f` liars of the new group.
3. The survivors see the same whether it did or not. So they must keep the cell shut in both cases.

| Idea | Why it fails |
|---|---|
| Those who failed to bind themselves go first from then on | One such view is enough, and step 2 still works. |
| Hear each view in the next one, and then forget it | It takes `2f+1` members of that view. With one of them away and the next gone, as in the test, there are too few. |

**Checked** by a model that did not write the proof. Step 2 does not depend on today's rounds. However many are added, the honest liar's run has a first moment at which enough members may acknowledge, and all
that the survivors have heard by then, they can have heard in the other run too: the liar shows its last messages to the passers only, and theirs to the survivors are lost. It needs `f+1` of a view's members to be lost later, beside
a stall, so it is a case of a view that loses 3 disks. A passer that retires is no loss, since [it stays](leaver-abandons-a-stalled-view.md).
