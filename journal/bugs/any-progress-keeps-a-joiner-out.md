# A liar, or steady payments, keep out a joiner that cannot finish its copy

**Open.**

**Found by** an independent tester (a model) of the operator's tools, as a lead from reading. The case without a liar turned up while reproducing it.

**How it shows.** In virtual time, 3 of 7 members give a joiner no copy. It should then [enter with what the rest hold](joiners-enter-empty-after-a-cut.md), and does after about 30 s.
It is still outside after 10 minutes if one of the three answers each comparison with a range of one key, or if anybody pays every 4 s.

The group works in these runs. That rule is there for a stalled cell that waits for the joiner, and no such cell was staged.

**Cause.** `is_stuck` in `crates/node/src/duties.rs` wants 8 s without progress, and `last_copied` is one time for all cells and all neighbours.
Each comparison that is begun renews it, however little the last one covered. So does each new record that comes from a log.

| Tried | Result |
|---|---|
| A comparison is no progress | The liar's ranges hold it for 16 s, but payments still keep it out. And a node with a long history enters unsealed if three honest members answer 2 s late, which [that rule had mended](../standbys.md). |
| A fetched record is no progress | Payments hold it for 29 s. Not taken: the ranges are untouched, and by reading, a joiner would enter in the middle of catching up with the logs. |

**What it needs.** Progress that is measured for each cell and neighbour, against the history that was there when the copy began. A liar can still be as slow as the slowest honest member, so that also needs a bound.

**Tests.** `nor_does_a_member_whose_ranges_never_end` and `nor_do_steady_payments` in `crates/node/tests/node/joiners.rs` are expected to fail. `nor_do_both_kinds_together` is their control.
