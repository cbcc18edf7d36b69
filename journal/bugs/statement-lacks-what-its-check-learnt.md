# A complete statement lacked payments that its closing balance counted

**Found by** an independent tester (a model), before any release had statements.

**How it showed.** Soon after another copy had paid, `history --from` in a folder that was not served said `complete`, but opening and entries did not add up to closing. It did so in 54 of 60 tries.

**Cause.** The statement's own check entered the other copy's payment. The sums counted every entry, and the list read only those on disk, and took their end for the history's. The server and the library wait for the disk, and the command did not.

**Fix.** The command flushes first. A list that ends before its sums now fails.

**A second way.** The sums and the list each judged an entry by its date, and an income takes the log's date once that arrives. So a long read could lose it. The pass for the sums now notes which entries it counted, and the list has just those.
Such an entry is shown with its new date, which may lie outside the period.

**Tests.** `a_statement_lists_what_its_own_check_learns_of_another_copy`, `a_statement_adds_up_although_a_payment_gets_another_date_while_it_is_read`.
