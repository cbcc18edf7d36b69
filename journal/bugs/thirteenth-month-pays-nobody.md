# thirteenth-month-pays-nobody

**Found by** an independent tester (a model) of payouts.

**How it showed.** The second year's `pay-march` paid nobody, and exited 0.

**Cause.** It was taken for a repeat of the first year's.

**Fix.** A finished month with no year is refused once two later months of its series have begun.

**Test.** `a_month_with_no_year_is_refused_when_it_comes_round_again` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** Such a month takes no late row after that, and only `--status` lists it.
