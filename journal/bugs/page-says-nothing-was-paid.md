# "Nothing was paid" stood above a payment that was sent

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A payment was cancelled in an outage, and sent again. The history still began with "Nothing was paid".

**Cause.** A cancel's outcome was a line above the whole history, which named only an amount. The cancelled row ended with the same words, just above the sent one.

**Fix.** That line now has only the cancels with no outcome yet. The outcome is in the payment's own row: "Not sent", or "Sent, too late to cancel".
An unsent row that an equal payment has followed says that, in place of "Nothing was paid".

**Test.** `page_repeats::a_cancel_is_no_verdict_on_the_equal_payment_that_follows_it`.

**Cost.** None.
