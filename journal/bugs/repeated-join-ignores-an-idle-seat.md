# A repeated join bought a ticket beside an idle seat

**Found by** an independent tester (a model) of groups.

**How it showed.** A join ended with nothing paid, a seat fell idle, and the repeat destroyed a price.

**Cause.** The keyring was searched only if the directory had no key.

**Fix.** The keyring is also searched if the key is known to be worth nothing: it has no seat, store, order or payer. The key is then replaced, under the lock that a paying join holds. A key whose slot names a payer is never replaced, since a copy of that wallet may yet pay, so such a join goes on with its purchase.

**Test.** `a_join_that_paid_nothing_takes_a_seat_that_has_fallen_idle_since`.

**Cost.** About five more round trips in a repeated join.
