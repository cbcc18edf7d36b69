# The page said "Cancelled" above that payment's "Sent"

**Found by** an independent tester (a model) of the clients.

**How it showed.** A request was cancelled and then paid, and "Nothing was paid" stayed. "The same payment is already waiting" stayed after that one was paid, and Send then paid it again with no question.

**Cause.** Neither line was tied to the order that it spoke of.

**Fix.** A cancel's line goes with its order's refusal. A payment that was held back says whether its twin still waits, and needs "Pay it a second time" until the form is changed.

**Test.** In `page_outcomes`, `a_cancelled_request_that_is_sent_again_is_no_longer_called_cancelled` and `a_payment_that_was_held_back_still_needs_a_word_once_its_twin_is_paid`.

**Cost.** None.
