# One liar fills its neighbours' disks

**Fixed. Found by** an independent tester (a model) of liars.

**How it showed.** One of 8 nodes offered 2,000 spends of coins that never existed, by `Keep`. Every honest store grew from 1 MB to 75 MB for good. Junk with a witness also started parent checks, and slowed a payment to 11 s.

**Cause.** Offers and logs brought in any self-signed spend, and any settle. It may be saved or be half of a conflict, so nothing deleted it, and it was relayed.

**Fix.** Both ways take [lone items](../lone-items.md) only within an allowance. That page has the designs that were rejected. Junk that is already stored stays.
Notes and slots have [a much wider bound](one-liar-fills-an-inbox-with-no-toll.md), and [a crowded member](a-seal-that-needs-a-crowded-member-takes-junk.md) can let more in.

**Tests,** in `crates/node/tests/node/junk.rs`: `a_member_cannot_plant_any_number_of_spends_of_coins_that_never_were` and `seals_beside_two_liars_take_none_of_their_junk_although_the_honest_have_lone_items_too`.

**Cost.** See [the design](../lone-items.md#what-it-costs).
