# A long path with jitter counted as clogged

It is what [the fix for a far wallet](far-wallet-counts-as-clogged.md) left. It came with [the fix for choked fleets](choked-fleet-stays-choked.md), which stays, since a fleet that never recovers is worse.

**Found by** an independent tester (a model) of those fixes, on real processes.

**How it shows.** A running wallet's round trip grows to between 0.7 and 1.3 s, drawn for each packet, with 2% loss each way and 2 of 7 nodes down. Payments took 31 and 47 s in the median, and 94 s at worst.
Release 0.3.0 took 6 s, and so does this one without the jitter or without the loss.

**Cause,** by reading. `has_queued` in `crates/client/src/strain.rs` compares an answer with the quickest of the last 128, so one lucky answer makes the slower ones look queued.

**Fix.** That file is gone. [The window](../streams-and-one-window.md) compares an answer with the mean under a light load, which jitter raises too. The run on real processes was not repeated.

**Tests.** `a_path_that_grows_long_unsteady_or_lossy_holds_nothing_back` and `so_do_those_whose_round_trips_also_vary_by_a_third`.
