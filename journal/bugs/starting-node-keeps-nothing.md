# A double spend that only a starting node had heard never burnt

**Found by** [a long check](../long-checks-of-0.7.0.md#beyond-fixed-roster-two-double-spends-never-burnt). The manual listed it as an exception.

**How it showed.** All nodes restarted, and a fifth was cut off 30 ms later. 10 of 42 double spends never burnt.

**Cause.** A node with no seat yet, or no list of stalled cells, answered `NotSealed` and dropped the write.

**Fix.** It still answers that, but verifies the spend and gives it a flight with no waiter. Flights already store a spend, and pass it on. The answer now waits for the disk, at a non-member too, so a spend that was answered survives a crash.
Draws are dropped as before. A kept spend does not raise the count that stamps carry, so an old disk cannot catch up by it.

**Cost.** A starting node checks signatures, within the usual backlog, and uses the fixed room for kept spends. Such a refusal comes one sync later.

**What is left.** A crash between a spend's arrival and that sync loses it, and its sender has then had no answer. Nothing can store it sooner.

**Tests,** in `crates/node/tests/node/kept.rs`: `a_half_that_only_a_starting_node_has_answered_burns_its_key` and the two after it. All three fail without the fix.
