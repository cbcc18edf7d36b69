# takeover-leaves-wrong-address-open

**Found by** an independent tester (a model) of payouts.

**How it showed.** A takeover that corrected the only unpaid row's address closed nothing, and the first copy's next sync paid the wrong address too.

**Cause.** Payouts to take over were found by shared addresses alone.

**Fix.** A takeover also ends a payout whose unpaid rows share an amount or a memo with the new file.

**Test.** `a_takeover_that_corrects_an_address_ends_the_payout_of_the_wrong_one` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** `--ignore-unfinished` may end an unrelated payout with such a row, and names it. A file that shares nothing at all with the unpaid rows still ends nothing: ending every unfinished payout would leave no way to spare one.

**What is left.** `a_takeover_that_corrects_every_cell_does_not_pay_beside_the_wrong_row` shows it, and is expected to fail. Such a file cannot be told from a new payout.
Refusing `--ignore-unfinished` when it ends nothing would be safe. It was not built: scripts that pass the option on every run, as those of `checks/user` do, would stop at any unrelated unfinished payout.
