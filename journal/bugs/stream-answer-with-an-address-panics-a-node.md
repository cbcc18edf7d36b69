# stream-answer-with-an-address-panics-a-node

**Found by** an independent tester (a model) of the wires.

**How it showed.** One answer to a stream ended a node with "preferred address CID is the first received".

**Cause.** The end that opens a connection took 0-RTT packets, which TLS would have kept out. So a new connection id came before the handshake's end, which the library takes to be impossible.

**Fix.** That end drops all 0-RTT packets, and both drop the frames that no honest peer sends. See [hostile-streams.md](../hostile-streams.md).

**Test.** `an_answer_that_retires_the_id_of_its_preferred_address_does_no_harm` in `crates/streams/tests/malformed.rs`.

**Cost.** One more pass over each packet's frame headers.
