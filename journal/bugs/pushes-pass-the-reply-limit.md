# pushes-pass-the-reply-limit

**Found by** an independent tester (a model) of the wires.

**How it showed.** A client watched its inbox 16 times and posted to it: 1.2 MiB a second drew 18.8, against a limit of 4. The tester suspected zones and stream resends too. Tests confirmed both: lookups passed 6 MiB in a second, and a peer that dropped every second packet drew twice its message.

**Cause.** Only some replies were charged to a subnet's share.

**Fix.** Pushed notes and hints, zones, all replies that need no seal, and what a stream sends again are charged. A watcher that is over its share gets an empty listing with `more`, on which every release's wallet lists the inbox.

**Test.** `pushes_draw_only_their_subnets_share_and_a_watcher_that_misses_one_is_told_to_list` and `zones_draw_only_their_subnets_share_whether_asked_for_or_sent_as_corrections` in `crates/node/tests/node/shares.rs`. For resends, `what_a_peer_draws_by_claiming_loss_is_told_to_the_caller` in `crates/streams` and `what_was_sent_again_is_paid_off_before_more_is_drawn` in `crates/node`.

**Cost.** One address is pushed at most about 4,000 notes a second by one node. The tester's case now draws 5.5 MiB a second on the wire, with headers and the small replies that are never charged.

**Failed attempts.** A test of resends on a whole node stayed under the limit on the old code, and was dropped.

**Left as it is.** Lists of stalled cells keep a budget of their own, of 8 MB a second for all. They are large only while dozens of cells are stalled, and a wallet that was refused one could pay into a dead cell.
