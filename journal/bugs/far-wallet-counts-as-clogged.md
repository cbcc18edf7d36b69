# A distant wallet counted as clogged, and slight loss made its payments take a minute

**Found by** an independent tester (a model) of fixes. It came with [the fix for a fleet that stayed choked](choked-fleet-stays-choked.md), and is in no release.

**How it showed.** A served wallet with a round trip of 1 s and 2% loss, beside two members that were down, took a median of 35 to 48 s for a payment. Before that fix it took 6 s.

**Cause.** Every answer that took over 0.8 s counted as a sign of a queue. So the clog never ended, each lost datagram cost 11 s, and later orders waited behind it.

**Fix.** An answer is such a sign only if it also took twice as long as the client's answers usually do.

**Test.** `a_long_path_is_no_clog_until_its_answers_slow_down`, in `crates/client/src/strain.rs`.

**Cost.** A process that starts in the middle of a clog knows no quicker answers, and so is only strained: it resends more often than those that ran before.
