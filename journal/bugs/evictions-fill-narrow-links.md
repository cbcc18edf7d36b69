# The evictions after a large loss could fill narrow links

**Found by** `payments_stay_quick_on_narrow_links_while_a_machine_is_lost_and_returns`, which began to fail after an unrelated fix had changed its schedule.

**How it showed.** 32 of 640 simulated nodes were lost. When they were evicted, links filled and the p99 of payments rose from under 1 s to between 3 and 10 s. None was lost.
Release 0.3.0 does the same in 3 of the seeds 0 to 9 of `thistle-lab outage --nodes 640 --machines 20 --absent-s 70 --after-s 30`. The test's seed was one of the other 7.

**Cause.** In a burst of facts, jurors spread evictions over three ticks. But nodes that fall silent together are all evicted within about 2 s, before any juror has seen a burst. All their hearings and refills then began at once.

**Fix.** In a fleet of over 256, a juror also spreads its evictions if the census that it takes anyway finds another member silent. All ten seeds then have a p99 between 0.41 and 0.52 s.

**Test.** The same, unchanged.

**Cost.** After a loss of a few percent of a large fleet, an eviction comes 5 s later on average and 10 s at most, so groups are short of those members for that much longer. The quick eviction of a lone loss is unchanged.
