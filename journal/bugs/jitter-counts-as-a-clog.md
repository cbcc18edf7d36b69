# A long path with jitter counts as clogged (open)

It is what [the fix for a far wallet](far-wallet-counts-as-clogged.md) left. It came with [the fix for choked fleets](choked-fleet-stays-choked.md), which stays, since a fleet that never recovers is worse.

**Found by** an independent tester (a model) of those fixes, on real processes.

**How it shows.** A running wallet's round trip grows to between 0.7 and 1.3 s, drawn for each packet, with 2% loss each way and 2 of 7 nodes down. Payments took 31 and 47 s in the median, and 94 s at worst.
Release 0.3.0 took 6 s, and so does this one without the jitter or without the loss.

**Cause,** by reading. `has_queued` in `crates/client/src/strain.rs` compares an answer with the quickest of the last 128, so one lucky answer makes the slower ones look queued.

**Fix.** None was tried. A low quantile in place of the quickest would end real clogs too, in which only a few answers are quick. Ending a clog when answers stay as slow although little is sent might work.
A restart should avoid it, since a new run has never known the short path. That was not run.

It also stands in the way of [a bound on a clogged client's requests](jittery-path-starves-a-wallet.md).

**Test.** `nor_is_one_that_has_been_long_and_unsteady_for_five_minutes`, in that file, is expected to fail.
