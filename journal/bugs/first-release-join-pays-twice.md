# A join of 0.1.0 that was resumed with another wallet could pay twice

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A join of that release was killed while it paid, and was resumed after the upgrade with another wallet. Both wallets paid the price, and one seat was bought.

**Cause.** Later releases name the paying wallet in a slot of the node key before any money moves. That release did not, and stored nothing for the join until the price was paid.
A payment to a key leaves no record at that key, so the second wallet saw an unused node key and no progress.

**Fix.** Every release has made the folder `ticket/` before it paid. A join now marks the node's directory before it makes that folder. With the folder and no mark, it pays only if the slot
names a wallet, or if this wallet's id for the ticket is in use. Otherwise it refuses, until the operator finds the right wallet or says with `--same-wallet` that there was no other.

**Cost.** A join that an earlier release left before any money moved needs that option once. Nothing in the network tells it from one that another wallet has paid.

**Tests.** `a_join_that_the_first_release_left_while_paying_takes_no_price_from_another_wallet`, in `crates/join/tests/join/wallets.rs`, and
`a_join_of_an_earlier_release_pays_only_when_told_and_its_seat_can_be_kept` on real processes.
