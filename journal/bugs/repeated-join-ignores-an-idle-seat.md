# A repeated join bought a ticket beside an idle seat

**Found by** an independent tester (a model) of groups.

**How it showed.** A join ended with nothing paid, a seat fell idle, and the repeat destroyed a price.

**Cause.** The keyring was searched only if the directory had no key.

**Open.** `a_join_that_paid_nothing_takes_a_seat_that_has_fallen_idle_since` shows it, and is expected to fail.
