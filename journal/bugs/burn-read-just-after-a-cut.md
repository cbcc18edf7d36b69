# The lab recorded a cut before its nodes had made it

**Found by** the run `beyond` of `checks/run --long`, once, on a busy machine, under the rule `side`.

**How it showed.** Four reads by two clients began 0.7 to 15 ms after the time of a fault that made five of their group's seven members deaf, and were answered within 30 ms.

**Cause.** The lab, not the product. Each node drops datagrams by conditions that reach it through a pipe and two threads. The lab recorded the fault as complete once it had
queued them, so a node whose thread was late still heard requests. With seven running nodes, 8 of 200 reads that began just after a `deafen` were answered.

The client was the other suspect. It draws a new random id for each call of each read, so no earlier answer can count, and one of the four was the only read of its key within a second.

**Fix.** The lab also counts a node's instructions in the length of a shared file. The node judges no datagram until it has obeyed that many (`lab/fleet/src/instruction_count.rs`).
Then none of the 200 reads was answered. The checker is unchanged. Waiting for each node's receipt would have left out paused nodes, which race their instructions as they wake.

**Test.** `a_node_that_is_slow_to_learn_of_a_cut_hears_nothing_sent_after_it`, in `lab/thistle-lab/tests/nodes/cuts.rs`.

**Cost.** A lab node makes one `fstat` for each datagram that it receives, and the lab holds one more open file for each node. The product is unchanged.
