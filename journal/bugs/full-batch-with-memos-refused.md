# full-batch-with-memos-refused

**Found by** an independent tester (a model) of shops.

**How it showed.** A batch of 1,000 was refused once its memos had 31 bytes.

**Cause.** A bound kept each intent within one slot, where intents lay before 0.5.0. An entry of the log holds 16 MiB.

**Fix.** The bound is deleted. The limits on recipients, memos and ids keep an intent under 300 KB.

**Test.** `the_most_recipients_with_the_longest_memos_are_paid_and_restored` in `crates/wallet/tests/wallet/full_batches.rs`.

**Cost.** None.
