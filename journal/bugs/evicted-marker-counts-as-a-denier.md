# A marker that was evicted unheard counted as a denier (partly open)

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

**An attempt to prove the rest a limit.** A first proof held only while vouches were unsigned. A model that had not written it objected that the group need not learn the past: it could mark the spend now,
if a marker could *prove* that the parents had passed. The proof below allows any signatures.

It covers only a spend whose parent is burnt. So take a spend `S` whose parent `T` lies in the same group, as a payer's settle and its spend always do. The proof assumes three things:

1. Five members can save a spend while two hear nothing, since two may be down.
2. A saved spend never reads as unsaved, and a spend whose parent was never saved never reads as saved.
3. The key of a member that is gone may be in a liar's hands. A lost disk holds it.

The group is `M1`, `M2`, `X`, `L1`, `L2`, `P` and `Q`. The payer gives `P` and `Q` a rival of `T`. In each run, what members send each other is delayed until `X` has been lost and evicted, and the key then burns.

| Run | Liars | What happens | Wrong answer |
|---|---|---|---|
| A | None | `M1`, `M2`, `X`, `L1` and `L2` mark `T` and vouch. Only `M1` and `M2` get the vouches, and mark `S`. | |
| B | `L1`, `L2` | The same, but all five get the vouches and acknowledge `S`, so it is saved. The liars then act as in A. | Unsaved |
| C | `M1`, `M2` | `X` has the rival too, so `T` has 4 marks and is never saved. `L1` and `L2` vouch as in A. Once `X` is gone, the liars sign its vouch with its key, and act as in A. | Saved |

From the eviction on, every node that is left, every newcomer and every new reader gets the same messages in all three runs. Whatever they answer in A, they answer in B and C, so in A they can answer neither.
More rounds before `S` counts as saved change nothing, since in B the same five play them all. Keys that evolve do not help, since `X` is lost with the key of that time. With one marker and two lost members, `M2` plays as `X` does.

**What the proof does not say.** It shows that some runs with no liar must stay undecided, and not that all must which do today. If markers kept their vouches, the group could accept 5 whose signers are all still members.
That was not built: only a payer that burns its own key gets here, and it chooses who vouches. Without assumption 3, kept vouches would leave only markers that are lost or silent themselves.

**Checked** by an independent reviewer (a model): the proof does not hold under the premise. Runs A and B do show that such a spend can never be *ruled out*.
But [a stolen key counts as a liar](../../docs/threat-model.md) in every group that a node still believes in, so run C has three. Members would lose that run already, since the words of `M1`, `M2` and `X` pass a mark.
So a fix exists while an honest marker answers: it keeps the vouches, and members take those of a group that they know was in use. That trusts 5 past keys where words trust 3. It costs about 400 bytes for each mark until that has spread.

**That fix would break a promise.** Here is a run with two liars and no stolen key.

| Run | Liars | What happens | Wrong answer |
|---|---|---|---|
| D | `M1`, `M2` | The same five vouch as in A, but the payer shows the vouches to nobody. It burns its key, and all members learn of that. Only once `X` is gone does it give them to the liars, who act as in A. | Saved |

A and D differ only in when `M1` and `M2` got the vouches, which nobody else sees, and no signature can date. In D no honest member took `S` before it knew that the parent was burnt,
and "a spend is refused if any parent is burnt". The simulator's `parked-settle` requires just that. So B forbids *unsaved*, D forbids *saved*, and A must stay undecided.
Kept vouches would end it only by letting any payer with one lying member have a child of a burnt key accepted, at a time of its choice.

**The proof covers no other spend,** as a second reviewer (a model) found. While the parents stand, run D forbids nothing, and a marker could itself write the spend again.
So that half is a bug, and no limit. Markers do hand their witnesses to neighbours that copy the mark, which then check the parents. But they keep only the last 1,000 or so, and only in memory.
A fix keeps each witness on disk until its mark has spread, which costs every payment another row. That alone was tried, and the test below still fails: its other members hear nothing from the parent's group, so they would need the vouches too. Until then the payer must write the spend again.

`two_lone_marks_are_completed_although_a_member_is_lost_for_good` is expected to fail, and `a_marker_that_is_evicted_unheard_is_no_denier` is run B.
