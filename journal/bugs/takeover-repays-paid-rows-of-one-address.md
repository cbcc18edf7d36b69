# takeover-repays-paid-rows-of-one-address

**Found by** an independent tester (a model) of payouts.

**How it showed.** After a kill, the manual's takeover paid 1,000 rows that had already gone through.

**Cause.** Only the latest booking that a row resembled was weighed, and that was the unpaid one.

**Fix.** Each unpaid row is checked against each other payout. Against one that is taken over, equal rows are counted: the file may have as many as were closed. A row with no memo is refused if that payout has paid its address, as it is if the payout was killed before it reported the row.

Checking every payout made the takeover of a monthly payroll a repeat of the month before. So rows that stand in for closed ones, one for one, count as the old payout's month. The race test then found that a fix of *last* month could claim them, so a name with another month cannot.

**Test.** `a_takeover_pays_only_as_many_equal_rows_as_were_unpaid` and `a_takeover_of_a_monthly_payroll_pays_that_month_once` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** A corrected row with no memo needs `--again` if the old payout has paid its address. `--again` waives the count too.
