# stream-answer-panics-a-node

**Found by** an independent tester (a model) of the wires.

**How it showed.** A client had a node open a stream, and its one answer ended the node with an `unwrap` in quinn-proto.

**Cause.** The end that opens a connection took 0-RTT packets, which TLS would have kept out. HANDSHAKE_DONE in one discarded keys that the library still needed.

**Fix.** That end drops all 0-RTT packets, and both drop the frames that no honest peer sends. See [hostile-streams.md](../hostile-streams.md).

**Test.** `an_answer_that_ends_the_handshake_early_does_no_harm` in `crates/streams/tests/malformed.rs`.

**Cost.** One more pass over each packet's frame headers.
