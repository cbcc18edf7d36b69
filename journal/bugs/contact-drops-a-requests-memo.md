# A contact that was made from a request lost its memo

**Found by** an independent tester (a model) of the page.

**How it showed.** A request with a memo was saved as a contact. Payments to it had no memo, so an exchange could not credit them.

**Cause.** Add kept the request's address, and dropped the rest.

**Fix.** Add refuses a request with a memo, an amount or a time limit.

**Test.** `contacts::a_contact_is_added_paid_named_found_and_gone_once_another_copy_has_removed_it` in `lab/thistle-lab/tests/shop`.
