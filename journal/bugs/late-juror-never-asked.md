# A juror that started late was never asked for its stamp

**Found by** an independent tester (a model) of groups.

**How it showed.** Five nodes on old snapshots passed each other and served. Two intact jurors with later stamps came 10 s later, and exposed nobody.

**Cause.** Once 4 jurors had answered, a node asked the rest three more times and then stopped for good. Reading the code showed four more ways to the same end:

- The question was closed once the present jury had answered, so a juror that had been evicted and came back was not asked.
- The old disk went on stamping. Once its counter had passed the juror's stamp, a new stamp overwrote the evidence.
- After a second start, the stamp was compared with the counter of that start, which had run on.
- If the juror's answer was lost and its report was not, the old disk sealed with its help.

**Fix.** Every juror is asked until it answers, whenever it enters the jury. It gets no stamp before that. The jurors that a start went ahead
without are stored, each with the counter of that start, and the node takes no handover message from one until it has answered.

**Tests.** In `crates/node`, `old_disks::a_juror_exposes_an_old_disk_however_late_it_starts_and_whatever_that_disk_has_done_since` and
`old_disks::an_old_disk_seals_with_no_juror_whose_answer_it_lacks`.

**Cost.** One question for each change of a jury, and one every 2 s to a juror that is down. Up to 4 more fsyncs at a start. A new table in the node's store.

**What remains.** Five snapshots of whole disks still pass each other while the other two are down. To them that is the same as a restart with two
members down, which must work: see [the limit](short-rollback-unseen.md). Restored files [do not](../copied-stores.md), as `five_backups_do_not_pass_each_other_and_leave_the_real_stores_their_worth` shows.
