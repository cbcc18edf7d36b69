# A crowd's large requests collapsed on a lossy path

**Found by** an independent tester (a model) of spends.

**How it showed.** With 4% loss, one client with 32 slots of 132 KiB under way got over 200 decided in 25 s. Four got 12 between them.

**Cause.** Over 8 MiB of incomplete messages, the node dropped the oldest, which was always the one whose resend came next. So every
try had to arrive whole. The node saw no request and said no `Busy`, and the clients' windows did not count bytes.

**Fix.** Half of the pool goes to the messages that came while there was room, until they are whole or 4 s have passed, so some always finish.
Clients limit their bytes, as in [the stalled restore](restore-stalls-behind-a-home-link.md).

**Tests.** `resends_fill_the_holes_also_of_far_more_than_can_be_kept` in `crates/transport/tests/transport.rs`, and
`large_requests_do_not_flood_the_uplink` in `crates/client/tests/scripted/large.rs`.

**Cost.** A sender that keeps the protected half filled leaves the others 4 MiB, which go by age as before.
