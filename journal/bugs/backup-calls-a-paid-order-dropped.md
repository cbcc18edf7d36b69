# A backup's rescue called a paid order dropped

**Found by** an independent tester (a model), in [the fix for homes that return](rescue-meets-homes-that-return.md). No release had it.

**How it showed.** A backup is made while `rent` waits. The folder then pays it through two homes, and those freeze. A rescue from the backup listed `rent` in `dropped_orders`, with `lacks_records`.
It still did after the homes had returned. The rescue paid nothing twice, but an owner who trusted the list might.

**Cause.** While the homes are frozen, nothing that the backup can read has the id. The rescue then closed the id in its own books, so that a repeat would not pay it. The intent that a returning home showed did not count there.

**Fix.** A store that lacks records reports such ids as `unknown_orders`. No id is closed, since [a rescue no longer finishes an intent that nothing has signed](older-folder-rescues-a-lost-payment.md).
An intent whose transaction the rescue has already followed takes its ids, so they leave the list when the homes return.

**Cost.** A row for each followed transaction. The words always lack records, so they call no order dropped.

**Test.** `a_backup_that_has_dropped_an_order_learns_from_the_homes_that_it_was_paid` in `crates/wallet/tests/wallet/rescues/mod.rs`.
