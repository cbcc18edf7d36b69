# daily-limit-is-charged-for-a-409

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** A token that had paid nothing had 10 of 100 left after three 409s.

**Cause, fix, test and cost** are those of [conflict-uses-up-daily-limit](conflict-uses-up-daily-limit.md).
