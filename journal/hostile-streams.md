# Keeping hostile packets from QUIC

Anybody could end a node with one packet of a stream: see [one-datagram-kills-a-node](bugs/one-datagram-kills-a-node.md).

| Option | Outcome |
|---|---|
| A newer quinn-proto | There is none after 0.11.19. |
| No streams | A reviewer (a model) found that repairs on narrow links then take up to 14 times as long. |
| Streams for members only | One liar could still end every node. |
| Catch panics | Taken. Alone it misses the endless output, and does nothing where a panic aborts. |
| Limit the packets of a turn | Taken. |
| Refuse 0-RTT at the opening end | Taken. Alone it misses the overflow. |
| Let in only the frames that an honest peer sends | Taken. It keeps every known fault from being reached. |

The sieve is the packet key's `decrypt`, so the library has already split the datagram, and treats a refusal as a damaged packet.
It lets NEW_TOKEN through: an embedder that also uses quinn turns on a feature that sends it, and its streams would stall.
A later quinn-proto may send other frames, so check `crates/streams/src/frames.rs` against it before an upgrade.

The fuzz target counts a caught panic as a failure. No guard can stop a loop inside one call to the library.

## Runs

| Target, under libFuzzer on one core | Seconds | Inputs | Failures |
|---|---|---|---|
| `streams` | 600 | 332,645 | 0 |
| `gateway` | 180 | 708,901 | 0 |
| `datagram` | 150 | 365,593 | 0 |
| `messages` | 240 | 355,878 | 0 |

The tester's own generator of packets, which had found three of the faults in seconds, found none in 498,934 runs.
