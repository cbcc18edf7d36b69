# A paid invoice left out a payment, and showed no doubt

**Found by** an independent tester (a model) of shops.

**How it showed.** An invoice was paid a second time while its server was off. The server came back into an outage, and said `overpaid: 0`.

**Cause.** A paid invoice was answered from the books with no look, and the answer had no place for a doubt.

**Fix.** Every question about an invoice looks, and the answer has `complete`. The status stays `paid` either way.

**Test.** `a_paid_invoice_counts_every_final_payment_or_says_that_it_may_not`, in `lab/thistle-lab/tests/shop/invoices.rs`.

**Cost.** A paid invoice takes two round trips, as an open one does, and waits as long in an outage.
