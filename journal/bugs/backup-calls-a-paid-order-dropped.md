# A backup's rescue calls a paid order dropped

**Open.** It needs a rescue from a backup that has a waiting order, and a last home that missed its payment.

**Found by** an independent tester (a model), in [the fix for homes that return](rescue-meets-homes-that-return.md).

**How it shows.** A backup is made while `rent` waits. The folder then pays it through two homes, and those freeze. A rescue from the backup lists `rent` in `dropped_orders`, with `lacks_records`.
It still does after the homes have returned. The coins all move, and the rescue pays nothing twice, but an owner who trusts the list may.

**Cause.** While the homes are frozen, nothing that the backup can read has the id. The rescue then closes the id in its own books, so the intent that a returning home shows does not count there.

**Why it is open.** Without that closing, a repeat pays an order that it had called dropped. A fix must fold the intent, and then finish it only if one of its coins has signed it.
That was not built, and it would mend only the report after the homes return. The manual says to ask the payee.

**Test.** `a_backup_that_has_dropped_an_order_learns_from_the_homes_that_it_was_paid` in `crates/wallet/tests/wallet/rescues.rs`, expected to fail.
