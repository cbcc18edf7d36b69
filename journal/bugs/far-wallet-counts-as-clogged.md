# A distant wallet counted as clogged, and slight loss made its payments take a minute (partly open)

**Found by** an independent tester (a model) of fixes. It came with [the fix for a fleet that stayed choked](choked-fleet-stays-choked.md), and is in no release.

**How it showed.** A served wallet with a round trip of 1 s and 2% loss, beside two members that were down, took a median of 35 to 48 s for a payment. Before that fix it took 6 s.

**Cause.** Every answer that took over 0.8 s counted as a sign of a queue. So the clog never ended, each lost datagram cost 11 s, and later orders waited behind it.

**Fix.** An answer is such a sign only if it also took twice as long as the client's answers usually do.

**Test.** `a_long_path_is_no_clog_until_its_answers_slow_down`, in `crates/client/src/strain.rs`.

**Cost.** A process that starts in the middle of a clog knows no quicker answers, and so is only strained: it resends more often than those that ran before.

**What is open.** A path that grows long while the process runs looks like a queue, and what is usual rises only slowly. The tester's script does just that, and still fails, with a median of 62 s in one run.
`nor_is_a_path_that_has_been_long_for_five_minutes` is expected to fail. A clog might end when answers stay as slow although the client has long sent little. That has not been tried.
The earlier fix stays, since without it a whole fleet never recovered.
