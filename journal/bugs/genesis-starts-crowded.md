# genesis-starts-crowded

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 5 equal machines, up to 18% of new networks started with crowded groups.

**Cause.** The greedy search for positions can end in a crowd that no single move undoes.

**Fix.** It then begins anew from other draws, within a budget of 8,192 placed founders. The first search is unchanged, and `node found` still knows 0.3.0's seats.

**Test.** `five_small_machines_crowd_no_group_whatever_their_keys` in `crates/protocol/tests/founders.rs`: 180 fleets.

**Cost.** None for a fleet that the first search spreads. One of over 4,096 founders gets only that search.
