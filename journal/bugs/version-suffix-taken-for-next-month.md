# version-suffix-taken-for-next-month

**Found by** an independent tester (a model) of payouts.

**How it showed.** `bonus2027v2` passed for the month after `bonus2027v1`, and a corrected file paid everybody again.

**Cause.** Any number from 1 to 12 near any four digits was a month.

**Fix.** A month is a word, or two digits joined to a year from 2000 to 2199 by one of `-/._`, with no number or letter just before it. Both names must be spelt alike.

**Test.** `a_counter_beside_a_year_is_no_month` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** `2027-4` after `2027-3`, and `April` after `march`, now need `--again`. `bonus-2027-02` still cannot be told from February.
