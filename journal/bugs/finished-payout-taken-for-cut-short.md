# Beside a stalled cell, a finished payout was taken for one that was cut short (open)

**Found by** the run `savers-stalls` of `checks/run --long`, once, under the rule `late_takeover`. It has not been repeated.

**How it showed.** During a stall, a payout was killed in one copy, and finished with exit 0 in another. The first copy then ran a new file for the same address with `--ignore-unfinished`.
It refused the rows as repeats, and said that 8 payments "that were under way are now paid". Nothing was paid twice, and `--again` paid the new rows.

**Cause.** Not traced. By the message, that copy still held the killed run's orders, and counted them as ended by its own takeover.

**Fix and test.** None yet.
