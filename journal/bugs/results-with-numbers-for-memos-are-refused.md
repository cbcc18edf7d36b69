# results-with-numbers-for-memos-are-refused

**Found by** an independent tester (a model) of payouts. It is [own-listing-is-refused](own-listing-is-refused.md), which has the cause, the fix and the test.
