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
A write that reaches the group ends that, unless a parent is burnt. Since 0.5.0 a wallet with such a note [is complete](lone-mark-keeps-a-wallet-incomplete.md), as `so_do_two_lone_marks_beside_a_member_that_is_lost_for_good` shows.

**Losses added up.** A member ruled only when someone read the key, and each time on all of the word's groups. So one lone mark became undecided for good once its group had lost two members, however far apart.
Members now rule after each seal, and never again on a group that they have ruled out. `one_lone_mark_is_ruled_out_although_its_group_loses_one_member_after_another` and the mutant `late-ruling` show that.
It costs a question to each member for every 64 such spends, at each change of view.

**What is left cannot be fixed while vouches are unsigned.** If the markers and the members lost from one group are `f+1`, the survivors hold just what they would if those had saved the spend with `f` liars.
`two_lone_marks_are_ruled_out_only_once_the_evicted_member_has_denied_them` pins that answer, and `two_lone_marks_are_ruled_out_although_a_member_is_lost_for_good` is expected to fail.
[Asking former members](newcomers-abstain-for-good.md) does not help, since those who could tell are gone.

**Checked** by a model that did not write the proof, and found too wide. It is right about the past: in the second run the markers and the lost members are the spend's `f+1` honest acknowledgers, so "not saved" is wrong.
"Saved" is wrong if the markers are liars. But the group need not learn the past. It could mark the spend now, if an honest marker could *prove* that the parents had passed. If members kept signed vouches until
the mark has spread, an honest survivor would bring all others to mark, and a word with no proof could be ignored. That would leave only markers that are silent or lost themselves.

It was not built. Every parent check would need signatures, a mark would keep 5 for each parent, and words would have to carry them through a handover. So this stays a known issue, and is no limit.

An independent reviewer (a model) agrees, and found no cheaper fix. Checking the parents again fails in the one case that matters, where a parent has burnt since.
