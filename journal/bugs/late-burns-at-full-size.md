# Seven burns were late at the full size (open)

**Found by** [the full-size run](../full-size.md#the-full-size-of-050). The first rehearsal had one too.

**How it shows.** For 7 of 1,480 double spends, the lab's probe did not get the burn from every honest running member within 60 s. All came 211 to 275 s into the run. In each, the second write was answered as burnt within a second, and a later quorum read said so too. No key had two saved spends.

**Cause.** Not traced. The machines were nearly full, and running nodes were being evicted.

**Test.** None yet: no run on one machine has shown it.
