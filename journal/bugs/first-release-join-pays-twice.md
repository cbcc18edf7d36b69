# A join of 0.1.0 that is resumed with another wallet can pay twice (open)

**Found by** an independent tester (a model) of upgrades.

**How it shows.** A join of that release is killed while it pays, and is resumed after the upgrade with another wallet. Both wallets pay the price, and one seat is bought.

**Cause.** Later releases name the paying wallet in a slot of the node key before any money moves. That release did not, and stored nothing for the join until the price was paid.

**Why it is not refused.** A payment to a key leaves no record at that key, and its id is in a slot that only the payer's keys can derive. So the second wallet sees an unused node key and no progress,
just as after a join of any release that was stopped before it began to pay. A refusal would need a new mark on all later joins. It would also turn away the right wallet whenever that had yet to store its payment. It was not tried.

**Test.** `a_join_that_the_first_release_left_while_paying_takes_no_price_from_another_wallet`, in `crates/join/tests/join/wallets.rs`, is marked as expected to fail.

**How to avoid it.** Resume the join with the wallet that began it.
