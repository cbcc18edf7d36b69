# A distant wallet counted as clogged, and slight loss made its payments take a minute

**Found by** an independent tester (a model) of fixes. It came with [the fix for a fleet that stayed choked](choked-fleet-stays-choked.md), and is in no release.

**How it showed.** A served wallet with a round trip of 1 s and 2% loss, beside two members that were down, took a median of 35 to 48 s for a payment. Before that fix it took 6 s.

**Cause.** Every answer that took over 0.8 s counted as a sign of a queue. So the clog never ended, each lost datagram cost 11 s, and later orders waited behind it.

**Fix.** An answer is such a sign only if it also took twice as long as the client's answers usually do, and half as long again as the quickest of the last 128.
A path slows all answers alike, whereas queues fill and drain, and differ among nodes. The tester's script now has a median of 6 to 7 s, where it had 32 s in a run beside it.

**Tried first.** The comparison with the usual time alone. That rises only slowly, so a path that grew long while the process ran still looked like a queue.

**Tests.** `a_long_path_is_no_clog_until_its_answers_slow_down`, `nor_is_a_path_that_has_been_long_for_five_minutes` and `nor_is_loss_on_a_long_path`, in `crates/client/src/strain.rs`.
Lost answers count as 0.8 s in the usual time, so on a path of 2 s loss alone could start a clog. `wallets_whose_paths_grow_long_and_lose_a_little_keep_up`,
in `lab/sim/tests/narrow.rs`, has 42 payments waiting after 3 minutes, and 190 without the fix. On paths of 80 and 600 ms, 10% loss started no clog on the virtual network.

**Cost.** A path that has just grown long passes for a clog until 128 answers have been timed, and for 30 s more. Real payments then took up to 31 s, and a virtual backlog was gone after 90 to 120 s.
A process that starts in the middle of a clog knows no quicker answers, and so is only strained: it resends more often than those that ran before. So is one whose answers all stand in equally full queues.
A choked fleet recovers as before: in 60 to 151 s in five real runs, and in 60 to 141 s in four without this fix.

It stayed for [a path whose delay varies](jitter-counts-as-a-clog.md), whose fix replaced this one and its tests.
