# Cancels held up a server that had made large payouts under 0.2.0

It came with [the fix for cancels of old payouts](cancel-denies-old-payout.md).

**Found by** an independent tester (a model) of that fix, on real processes.

**How it showed.** After a payout of 40,001 rows by 0.2.0, each cancel took 0.8 s of the wallet's one thread. Beside 20 cancels a payment took 14 s.

**Cause.** Each cancel read the history's entry of every such row, twice.

**Fix.** A run reads them once. In the tester's script the first cancel then took 0.33 s, and the payment 0.76 s, in one run.

**Test.** None in the project, since no answer changes and its tests are not timed. `old_payouts.rs` repeats cancels in one run, and so checks the answers from the kept rows.

**Cost.** Those rows stay in memory from a run's first cancel on. Each cancel still hashes them, and those 20 took 0.6 s of CPU in all.
