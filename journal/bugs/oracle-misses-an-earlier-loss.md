# The oracle overlooked a disk that was lost just before a mark

**Found by** the simulator: seed 58, check `balance`, once [a lonely node's comparisons](sleeper-is-slow-to-reach-the-seeds.md) had changed its random draws.

**How it showed.** A wallet had the right amounts, and stayed incomplete over a cheat's settle. One member of 7 had marked that, and a liar was silent.
A third had lost its disk 0.17 s *before* the mark, and the group still named its old incarnation. So 4 could deny the mark, and a ruling needs 5.

**Cause.** An error of the oracle, which excused a lost disk only if the mark came first. No node can know the order. Had the disk been lost a moment later,
it could have saved the spend with the marker and the silent member, and all answers would be the same. That is [the known limit](evicted-marker-counts-as-a-denier.md).

**Fix.** The oracle notes a seat's stage when it gets an empty disk. That member counts as unable to deny a mark that is shown in a group which names it at that stage or an earlier one.
A later incarnation, or another change of disk, ends that. The product is unchanged.

**Tests.** `an_earlier_loss_excuses_a_mark_only_while_the_group_names_the_lost_incarnation` holds the oracle to that. In `crates/node`,
`a_disk_that_was_lost_before_a_lone_mark_counts_only_if_the_group_still_named_it` shows both answers of the nodes. With this rule and no other change, seed 58 passes in full.
