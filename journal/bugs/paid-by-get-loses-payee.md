# A payment that ended in the background was not archived when it was told

**Found by.** An independent tester (a model) of clients and connectors.

**How it showed.** A POST got 504, and a later GET got 200. The server was stopped cleanly, and a restore lacked the payee, the memo and the proof.

**Cause.** Only the POST hurried the archive. Otherwise the record waited up to a minute for its batch, and a stop did not write it.

**Fix.** Every answer that a payment is paid waits up to 2 s for the archive. A server has each of its payments archived at once, whoever waits, and a clean stop waits up to 5 s for the archive.

**Test.** `a_payment_that_ends_in_the_background_is_archived_before_it_is_told`.

**Cost.** Those waits, when something is left to archive.
