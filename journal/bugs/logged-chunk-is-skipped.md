# A spend that came in a chunk was hidden from the next group

**Found by** an independent tester (a model) of the rules for copying. Release 0.5.0 has it too.

**How it showed.** On 8 real nodes, two liars made three honest nodes copy in chunks. Behind a partition, a fourth then took a new spend in a chunk, and acknowledged it. After an eviction the three sealed on its report. The saved spend read as absent, its rival was saved, and an output of each was spent.

**Cause.** A skip says what a neighbour held when it named a chunk. A chunk in that neighbour's log hides its items behind a later scan, and that scan obeyed the older skip.

**Fix.** At first a logged chunk voided that neighbour's skips, as [an overflow did](stale-skips-hide-a-saved-spend.md). Now there are no skips.

**Test.** `a_chunk_in_a_neighbours_log_is_compared_although_that_neighbour_lately_named_its_range`.

**Cost.** See [the design](../long-cells.md#chunks-stand-in-for-no-comparison).
