# takeover-pays-corrected-address-beside-paid-row

**Found by** an independent tester (a model) of clients.

**How it showed.** A payout was finished while another copy corrected a row's address. The takeover paid the new address too.

**Cause.** A payout that had finished meanwhile was recognised only by a shared address.

**Fix.** With `--ignore-unfinished`, the latest payout that has a row's amount and memo is compared too. The row is refused if that payout has paid such a row, unless it corrects one that was left unpaid.

**Test.** `a_takeover_refuses_a_corrected_address_whose_row_was_paid_meanwhile` in `crates/wallet-cli/src/payout/tests.rs`. The test after it shows what stays allowed.

**Cost.** Such a row for a new payee needs `--again`, or a run without the flag.

**What is left.** Rows with one amount and memo can only be counted. If some are paid and some not, a new address is taken to correct an unpaid one.
