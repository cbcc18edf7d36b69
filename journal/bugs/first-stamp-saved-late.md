# Stores that never ran passed jurors that had seen them run

**Found by** an independent reviewer (a model) of loosened tests, who took the wait out of the drill `first-disks`.

**How it showed.** Two founders stopped soon after the launch, and missed a payment. After a power cut they came back to three founders on stores that had never run. The five sealed, and the payment was lost, in 4 runs of 4.

**Cause.** A member's first stamp went to one juror every 250 ms, and was saved up to 5 s later. Besides, a store's first start counted as a write even if no juror had answered.
So an image that was started twice had caught up with a juror's first stamp.

**Fix.** A juror that answers with no stamp gets one out of turn, in the turn in which the member first serves, and saves it in the turn in which it arrives. The first write is counted only once the jury has passed the start.

**Rejected on paper.** Serving only once 4 jurors have confirmed a stamp on disk. Those could be the two other old disks and the two that stay down, so the round trip would buy nothing.

**Tests.** In `crates/node`, `old_disks::a_juror_that_stops_as_soon_as_it_serves_can_expose_the_stores_that_never_ran` and
`old_disks::a_store_that_never_ran_gains_nothing_by_starts_that_no_jury_has_passed`. The drill waits no more.

**Cost.** One more stamp and one fsync for each new pair of member and juror.

**What remains.** A stamp that is lost is made up for within 1.75 s. Two founders that never ran beside the three know nothing of them, which is [a rollback that nobody can see](short-rollback-unseen.md).
