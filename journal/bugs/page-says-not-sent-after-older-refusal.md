# The page took an older refusal for the end of a later order

**Found by** an independent tester (a model) of the library, the page and proofs.

**How it showed.** A request was refused twice, and a standby was copied in between. A third try waited in an outage, and a proxy changed to the standby. The page said "Not sent". The first server came back, and paid.

**Cause.** Any refusal but the one that the request followed passed for a later one. The list of lost orders took any refusal of the id for the order's end.

**Fix.** Both compare the numbers that begin the refusals' names. The order gets an ["Unknown" row](page-says-not-sent-for-order-at-other-copy.md), in place of the older refusal's.

**Test.** `page_outcomes::an_older_refusal_at_a_backup_is_no_verdict_on_a_later_order`.

**Cost.** The page depends on the form of a refusal's name.
