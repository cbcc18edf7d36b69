# A form that had ended unpaid repeated another tab's payment

**Found by** an independent tester (a model) of the API, the page and the browser wallet.

**How it showed.** A payment waited in an outage. A second tab cancelled it, sent it again, and paid. The first tab's form was still filled, and said that nothing was paid. One click on Send paid again, with no question.

**Cause.** An unpaid end kept the fields and forgot the attempt. The next Send was then a new payment, which looks only at waiting orders.

**Fix.** Until the form is edited, Send looks for equal payments since that attempt began, as ["Try again"](try-again-pays-twice.md) does, and asks if there is one.

**Test.** `page_repeats::a_form_that_ended_unpaid_asks_if_it_was_paid_elsewhere` in `lab/thistle-lab/tests/shop`.

**Cost.** That Send reads the history first.
