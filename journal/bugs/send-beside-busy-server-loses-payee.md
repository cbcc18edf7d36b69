# Beside a busy server, `send` exited without archiving whom it paid

**Found by.** An independent tester (a model) of the fixes to shops' events.

**How it showed.** A server made 15 invoices a second. A `send` from a folder 0.3 s from the network exited 0, and the server's `sent` event had no id, address or memo, for good.

**Cause.** A command gave the archive 5 s in all. A far writer needs longer to lose two pages, raise its hand and get its turn.

**Fix.** A run that is ending gives up only after 5 s in which the archive got no page (`while_archive_moves`). Commands, an embedded wallet's close and a server's stop share that.

Two leads of the same tester are mended with it. `/v1/status` is not `complete` while a `sent` event waits for its payee, and the 2 minutes of that wait run from the entry's date, so a restart does not begin them anew. Neither has a test of its own.

**Test.** `a_run_that_is_ending_waits_for_its_turn_but_not_for_a_network_that_is_away`.

**Cost.** Beside a busy copy, a command or a stop can take up to a minute. The far `send` took 8 s.
