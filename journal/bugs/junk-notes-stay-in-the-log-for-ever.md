# A stranger's noise stayed in a wallet's log for ever

**Found by** an independent tester (a model) of wallets.

**How it showed.** 3,000 notes of noise with an unknown version byte were copied into the log, and every restore then stored 7.9 MB.

**Cause.** Such notes were kept for a later release, with no bound, although nothing showed that they were for this wallet.

**Fix.** They are junk. A later release sends a new version only to an address that says that it can read it. Those that a log has already are dropped at their next attempt, but its pages stay.

**Test.** `noise_is_junk_whatever_version_it_names`, in `crates/wallet/tests/wallet/verdicts.rs`.

**Cost.** None.
