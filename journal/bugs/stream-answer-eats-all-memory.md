# stream-answer-eats-all-memory

**Found by** an independent tester (a model) of the wires.

**How it showed.** After one answer to a stream, a node stopped answering and grew by 650 MiB a second.

**Cause.** The end that opens a connection took 0-RTT packets, which TLS would have kept out. With the keys of its last space gone, the library sent CLOSE without end, and our loop queued it all.

**Fix.** That end drops all 0-RTT packets, and both drop the frames that no honest peer sends. See [hostile-streams.md](../hostile-streams.md). A connection that has more than twice its window to send at once is dropped.

**Test.** `an_answer_that_closes_a_connection_whose_keys_are_gone_draws_few_packets` in `crates/streams/tests/malformed.rs`. It was not run on the old code, where it would take the machine's memory.

**Cost.** One more pass over each packet's frame headers.
