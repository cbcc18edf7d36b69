# A look missed a payment to another copy's new address

**Found by** an independent tester (a model) of shops.

**How it showed.** An invoice was `open` at one copy, a second after the other had shown it paid.

**Cause.** The look listed the inboxes that it knew, and learnt of the address afterwards.

**Fix.** It lists and reads again until the archive names no new address.

A like mistake was found by reading, and has a unit test in `freshness.rs`: a search forgave every doubt that was raised while it ran. It now forgives only those of its own walk. After a failed look or a reopened cell, another search is needed, and a sync makes it at once.

**Test.** `a_look_lists_an_address_that_it_learns_of_on_its_way`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** Two round trips, once for each new address.
