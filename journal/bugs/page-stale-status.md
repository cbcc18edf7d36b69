# The page's words outlived their payments

**Found by** an independent tester (a model), on the page.

**How it showed.** "May still be sent" stayed after the outcome, and "Sent 1 tokens" stood under the next payment. A late request was paid under "Cancelled". Enter paid.

**Cause.** Nothing cleared those lines, and Send was the form's submit button. The late request was [the server's fault](paid-after-cancel.md).

**Fix.** Typing clears the last result. A cancel's line names its amount, and an unconfirmed one goes when its order has ended. Send is a plain button.

**Test.** The browser tests `page_orders::enter_sends_nothing_and_a_result_does_not_stand_under_the_next_payment` and `payments_cancelled_in_an_outage_are_not_made_with_or_without_a_restart`.

**Cost.** None.
