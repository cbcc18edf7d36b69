# A paid id with a `+` was called unpaid

**Found by** an independent tester (a model) of public machines.

**How it showed.** A base64 id went into the query as it was. It got 404, and its cancel said `paid: false`, which allows a refund.

**Cause.** A query is read as a form, where `+` is a space. Generated clients rely on that, so it cannot be refused.

**Fix.** A name with a bare `+` has two readings, in a query and in a path. A denial is given only if it is true of both. If the other one has paid, is under way or has an invoice, the answer is a 400 that says how to write it.
This covers lookups, cancels, a payout file's `id`, an invoice's `reference` and the invoices' `after`.

The tester proposed to refuse only if the wallet has the name with the plus. But a cancel is for the request that has not arrived yet, so it closes both readings.

**Test.** `names::a_bare_plus_is_called_unpaid_only_if_that_is_true_of_both_readings`.

**The first fix lost cancels,** as an independent tester (a model) found. It asked the network about the other reading before it stored the cancel. In an outage, the cancel of `a b` from a generated client so got 504 and
was forgotten, and a late request paid. Release 0.6.0 had stopped it. Now only what this copy knows can refuse a cancel, and both readings are stored at once. So if another copy has just paid one of them, the 400 comes after the other is stopped.
The test is `names::a_cancel_with_a_bare_plus_goes_on_after_an_outage_under_both_readings`.

**Cost.** Such a denial takes a second look, and such a cancel a second record. A wallet that uses both `a+b` and `a b` must encode them.

**Not covered.** A client that leaves `#` unencoded never sends the rest. Refusing `order` because `order#2` exists would lock out a correct client.
