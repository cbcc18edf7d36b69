# old-takeover-comes-undone

**Found by** an independent tester (a model) of payouts.

**How it showed.** A payout that 0.3.0 had taken over counted as unfinished. Finishing it, as a refusal advised, paid the wrong rows beside their corrections.

**Cause.** A takeover of 0.3.0 closed nothing, and left no page.

**Fix.** A booked row is refused if a payout that began later has paid its address, which only a takeover allows.

**Test.** `a_row_that_0_3_0_took_over_is_not_paid_beside_its_correction` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** The next payout to those addresses still needs `--ignore-unfinished` once.
