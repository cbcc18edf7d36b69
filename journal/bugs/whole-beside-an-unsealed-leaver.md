# The simulator called a network whole beside an unsealed leaver (open)

**Found by** the simulator: seed 9157002, check `slow_burn`.

**How it shows.** In a fleet too small to shrink, a node whose disk had been replaced was told to retire. The simulator forgave that loss, and wiped two more members.
The three were still not sealed a minute after the healing. No safety check fails.

**Likely cause.** `Trial::unsettled` does not ask a node that cannot retire to serve, so the storm went on to three losses in one group, of which no progress is promised.
It has not been shown that the leaver would have sealed without the later wipes. There is no test yet, and the oracle is unchanged.
