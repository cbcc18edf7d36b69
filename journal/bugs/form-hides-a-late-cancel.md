# The form said only "Sent" after a cancel

**Found by** an independent tester (a model) of the page.

**How it showed.** A cancel came too late, and in 3 of 6 tries the form did not say so.

**Cause.** Three paths tell the form that it has paid, and only the cancel's own answer knew of the cancel.

**Fix.** The one function that words a payment asks whether it was cancelled. A later answer to the cancel words it again.

**Test.** `page_cancels::the_form_says_that_a_cancel_was_too_late_whichever_answer_comes_first` in `lab/thistle-lab/tests/shop`.
