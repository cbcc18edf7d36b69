# A correction paid again what another takeover had paid

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout was cancelled and listed. A colleague took it over with its rows unchanged. A takeover that corrected every amount and memo then closed nothing, and paid everybody again.

**Cause.** [The earlier fix](takeover-of-a-finished-payout-pays-again.md) compared addresses only with what the cancelled payout itself had paid.

**Fix.** If the file shares an address with a cancelled payout, its addresses are compared with the paid rows of all that month's payouts.

**Test.** `nor_of_one_whose_rows_another_takeover_has_paid` in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** A few more runs with a needless `--ignore-unfinished` are refused.
