# A flipped bit made a sound store pass for a copy

**Found by** an independent tester (a model) of stores and the operator's tools.

**How it showed.** One bit flipped in `origin` or `synced.N` of three running nodes. The background check passed them. After a crash all three counted as copies, and the group stalled until `node moved`.

**Cause.** Nothing read those two files between one start and the next.

**Fix.** A running node reads them once a minute, and writes one again if the other is sound. With both wrong it writes nothing, since the folder may have been swapped for a backup.

**Test.** `a_running_store_mends_either_sign_of_its_origin_but_not_both` in `crates/store/tests/spares.rs`. It was written with the fix, whose function it calls.

**Cost.** A few small reads a minute. A bit that flips while the node is stopped cannot be told from a copy, and takes `node moved` if its groups need it.
