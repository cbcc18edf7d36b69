# The page's contacts went stale, and its search missed them

**Found by** an independent tester (a model) of the page.

**How it showed.** A change at another copy never showed. After a restore on a slow link the list stayed empty, with no warning. A search for Bob missed the rows that said "to Bob".

**Cause.** The page loaded the list once, and ignored `complete`. Only the statement's search knew of names.

**Fix.** A page that is in sight looks again 5 s after its last look, and says when the list is unconfirmed. `Search` itself holds the names, for the server, the browser's wallet and the statement.

**Test.** `contacts::a_page_that_opens_in_an_outage_warns_of_its_contacts_and_gets_them_later` and `a_contact_is_added_paid_named_found_and_gone_once_another_copy_has_removed_it` in `lab/thistle-lab/tests/shop`.

**Cost.** Each look reads the log.
