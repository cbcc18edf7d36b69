# `unless_twin` misses a twin if its `since` was read at another copy (open)

**Found by** an independent tester (a model), in 15 of 15 tries.

**How it shows.** Copy B pays, and then a payment comes in. For about 4 s, copy A lists the income but not B's payment. The payment is entered again, with that income as its `since`. If the request reaches B, it pays with no question.

**Cause.** `since` is a place in each copy's own history, and B has its payment before that place.

**Not tried.** The condition could name a place in the log, which all copies share. It has no test yet.

The same tester raced 8,408 other cases at two or three copies, beside kills and outages, and no twin was paid. In 2 of 314 races against 0.6.0, a fresh copy listed the conditional payment second, which is not explained.
