# one-datagram-kills-a-node

**Found by** an independent tester (a model) of the wires.

**How it showed.** One datagram from a stranger ended a node with "attempt to subtract with overflow". Seven ended a network.

**Cause.** quinn-proto 0.11.19 takes the end of a stream below the data that it has, and a reset then subtracts the two. Nothing stood between a stranger and the library.

**Fix.** No honest peer resets a stream, so such a packet is dropped unread. Any other panic ends only its connection. See [hostile-streams.md](../hostile-streams.md).

**Test.** `a_stream_that_is_ended_and_reset_below_its_data_does_no_harm` in `crates/streams/tests/malformed.rs`, and the fuzz target `streams`.

**Cost.** One more pass over each packet's frame headers.
