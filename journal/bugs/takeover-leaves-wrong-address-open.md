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

**Cost.** A script that passes the option on every run stops at an unrelated unfinished payout.

## A file that takes one payout over, and corrects another

The rule above was content once any payout was ended, so a row that corrected all three cells of a second payout's was paid beside it.

**Fix.** It now goes by rows. While a payout is spared, each row must share a cell with an ended row of its own. The exception for the mark that 0.2.0 leaves in a folder is deleted.

**Test.** `a_takeover_of_one_payout_does_not_pay_beside_the_wrong_row_of_another`, in the same file.

**Cost.** A takeover with new rows needs `--again`, or a second file, while an unrelated payout is unfinished. A row that shares a cell with an ended one is taken to correct that one.
