# The first sync through a gateway after 1,000 payments failed

**Found by** an independent tester (a model), on real processes, before 0.5.0 was released.

**How it showed.** With idle gateways at their default settings, the sync credited all payments, and exited 1 after 36 s with 27 unfinished. The next one passed.

**Cause.** The first guess was that the gateway dropped too much, but a build that had it drop nothing failed alike. The sync merges dust, which here sends 27 MB, and a gateway gives one wallet 1 MB a second.
The sync waited for as long as its requests were leaving. But each merge stopped waiting for its own transaction after a fixed 5 s, and then counted as over.

**Fix.** Both now wait by one rule, `timeout_when_still`: [time in which a slow link is carrying the work](../streams-and-one-window.md) does not count. On real processes the sync then passed in 51 s.

**Test.** `one_sync_at_a_gateways_rate_finishes_the_merges_of_a_thousand_payments`.
