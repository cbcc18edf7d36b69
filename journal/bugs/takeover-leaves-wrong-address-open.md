# takeover-leaves-wrong-address-open

**Found by** an independent tester (a model) of payouts.

**How it showed.** A takeover that corrected the only unpaid row's address closed nothing, and the first copy's next sync paid the wrong address too.

**Cause.** Payouts to take over were found by shared addresses alone.

**Fix.** A takeover also ends a payout whose unpaid rows share an amount or a memo with the new file.

**Test.** `a_takeover_that_corrects_an_address_ends_the_payout_of_the_wrong_one` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** `--ignore-unfinished` may end an unrelated payout with such a row, and names it.

## A file that shares nothing

A correction of all three cells still ended nothing. Ending every unfinished payout would leave no way to spare one.

**Fix.** `--ignore-unfinished` is refused if it ends nothing while another payout is unfinished.

**Tests.** `a_takeover_that_corrects_every_cell_does_not_pay_beside_the_wrong_row` and `a_takeover_that_would_end_nothing_pays_without_the_option_or_with_again`, in the same file.

**Cost.** A script that passes the option on every run stops at an unrelated unfinished payout. A file that does take a payout over is taken to mean only those that it names:
beside them, such a row cannot be told from a new one.
