# One wrong date made a balance complete without a payment

**Found by** an independent tester (a model) of wallets.

**How it showed.** A stalled cell hid a final payment. One sync ran with last year's date, and the next said `complete` with nothing.

**Cause.** Such a note counted as hidden money for 30 days, measured between two readings of the wall clock.

**Fix.** The 30 days are gone. A date now only paces the attempts.

**Test.** `no_date_of_any_run_makes_a_balance_complete`, in `crates/wallet/tests/wallet/verdicts.rs`.

**Cost.** [Junk that is aimed at a stalled cell](junk-in-a-stalled-cell.md) keeps a wallet incomplete for as long as that cell is shut.
