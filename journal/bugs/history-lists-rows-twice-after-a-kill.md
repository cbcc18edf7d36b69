# history-lists-rows-twice-after-a-kill

**Found by** an independent tester (a model) of payouts.

**How it showed.** After a killed payout, whole batches were listed as `sent` and as `waiting`.

**Cause, fix, test and cost** are those of [history-lists-one-payment-twice](history-lists-one-payment-twice.md).
