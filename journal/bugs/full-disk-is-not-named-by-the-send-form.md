# The send form did not name a full disk

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** With full storage the browser wallet took no payment, and said only that it had not got it.

**Cause.** The form dropped the message of [the new refusal](full-moment-makes-the-page-deny-a-payment.md).

**Fix.** It shows the wallet's own errors, until the next try.

**Test.** `the_form_goes_on_naming_a_full_disk`, written with the fix.

**Cost.** None.
