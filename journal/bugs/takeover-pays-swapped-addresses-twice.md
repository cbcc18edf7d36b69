# takeover-pays-swapped-addresses-twice

**Found by** an independent tester (a model) of sends.

**How it showed.** Two rows had each other's addresses. Their payout was finished while another copy corrected them, and the takeover paid both again.

**Cause.** A row was not taken for a paid one with another address if its new address was anywhere in the old payout.

**Fix.** Such a row is let through only if the old payout left a row with its address and its memo unpaid.

**Test.** `a_takeover_refuses_a_paid_row_that_has_moved_to_another_of_the_payouts_addresses` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** A takeover that gives an unpaid row a new memo, and with it the amount and memo of a paid row, needs `--again`.
