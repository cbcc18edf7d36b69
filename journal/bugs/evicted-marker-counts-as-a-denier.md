# A marker that was evicted unheard counted as a denier

**Found by** the simulator: seed 9002944, check `history`. It has been shown only on the virtual network.

**How it showed.** With `f = 1`, a liar and two honest members saved a spend. One of the two paused, and was evicted. The new group abstained
for half a second, and then denied the spend, which read as unsaved. Safety is promised under any number of crashes.

**Cause.** A member that [questions a word](saved-spend-denied-after-a-handover.md) took an evicted, silent member for one of the `f` faults. The liars may already be all `f`.

**Fix.** That shortcut is gone. An evicted member could second the word until it answers.

**Test.** `a_marker_that_is_evicted_unheard_is_no_denier`, in `crates/node/tests/node/inherited_marks.rs`.
A test there had required that two lone marks be ruled out beside a dead member. A saved spend gives the very same replies, so it now requires undecided,
and unsaved once that member is back. Another requires that one lone mark is still ruled out.

**Cost.** A spend with lone marks stays undecided after a change of view while its markers and the unheard members of their group are `f+1`: for good, if those are lost.
A write that reaches the group ends that, unless a parent is burnt. A wallet whose settle is in that state [stays incomplete](lone-mark-keeps-a-wallet-incomplete.md).
