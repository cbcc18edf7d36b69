# `unless_twin` missed a twin if its `since` was read at another copy

**Found by** an independent tester (a model), in 15 of 15 tries.

**How it showed.** Copy B pays, and then a payment comes in. For about 4 s, copy A lists the income but not B's payment. The payment is entered again, with that income as its `since`. If the request reached B, it paid with no question.

**Cause.** `since` was a place in each copy's own history, and B has its payment before that place. Two payments that overlap are listed in either order too, so a sent payment's key had the same fault.

**Fix.** A key covers only what the log puts before it. Each copy notes where a transaction was decided and where its end was logged. A twin counts as seen if it had ended when the payment with that key was decided, or is an earlier row of the same transaction.
Income is listed without reading the log, so its key covers nothing.

**Considered.** The income's own place in the log would not help, since A lists it before it has read that far. Holding income back until the log is read costs every shop a round trip, and copies of 0.7.0 would not do it.

**Cost.** A program that gives the key of income is asked about every equal payment of the past. So is the page, after 1,000 events with no payment sent. A look reads all equal payments, and each transaction writes one more row.
Payments that an earlier release recorded in this store keep that store's order.

**Tests.** `the_key_of_income_vouches_for_no_payment_and_that_of_a_later_payment_does` and `a_key_from_one_copy_covers_nothing_at_another_that_the_first_lists_later` in `crates/wallet/tests/wallet/twins.rs`.

The same tester raced 8,408 other cases at two or three copies, beside kills and outages, and no twin was paid. In 2 of 314 races against 0.6.0, a fresh copy listed the conditional payment second. That fits the either order above, but was not traced.
