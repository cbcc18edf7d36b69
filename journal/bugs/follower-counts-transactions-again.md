# A following audit counted the same transactions in every round

**Found by** an independent tester (a model).

**How it showed.** Beside a stall it printed a line in each round, and reached 1,156 "transactions traced to genesis" of 205.

**Cause.** A transaction whose parents were out of reach was counted, and then tried again.

**Fix.** Only a verdict that lasts is counted. A line is printed only if its text has changed.

**Test.** `it_counts_a_transaction_once_however_long_its_parents_are_out_of_reach`, which fails without the fix.
