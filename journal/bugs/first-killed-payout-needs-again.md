# first-killed-payout-needs-again

**Found by** a developer (a model), while fixing [killed-payout-refused-for-old-history](killed-payout-refused-for-old-history.md). **Fixed.**

**How it shows.** 0.2.0 paid an address, and the next payout to it is killed. A stalled cell holds a later place of the archive. Run again, the payout is refused until the cell reopens or `--again` is added. Nothing is paid twice.
A month's payout is spared if 0.2.0 paid the month before, and nothing to that address since.

**Cause.** The old payment has no date, and no later one gives it one. It looks just like a takeover by 0.3.0 whose booking is hidden, beside which the killed rows must not be paid.

**Fix.** The [log](../payouts-in-the-log.md) takes in each old payment with the place of its page. So 0.2.0's payment is known to be older than the booking, and a hidden takeover's is known to be younger.

**Tests.** `the_first_killed_payout_since_0_2_0_is_finished_beside_an_unread_place` and `a_row_that_0_3_0_took_over_is_not_paid_beside_a_hidden_correction` in `crates/wallet/src/payout/fold_tests.rs`.

**Cost.** If a gap hides both the booking and the payments of a takeover by 0.3.0, the rows that it took over can still be paid by running their file. They could before, too.
