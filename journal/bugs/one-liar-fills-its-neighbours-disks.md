# One liar fills its neighbours' disks

**Open, with no fix tried. Found by** an independent tester (a model) of liars.

**How it shows.** One of 8 nodes offers 2,000 spends of coins that never existed, by `Keep`. Every honest store grows from 1 MB to 75 MB for good. Junk with a witness also starts parent checks, and slowed a payment to 11 s.

**Cause.** `strays::keep` and `adopt::claims` take any self-signed spend, and any settle. It may be saved or be half of a conflict, so nothing deletes it, and it is relayed. Closing `Keep` alone leaves the log.

**Design.**

1. Charge each item that fewer than 3 members list to the neighbour that brought it, on disk. A mark, a burn or passed parents lift the charge.
2. Over a quota, take no more from that neighbour, and do not count it as copied. It is then as good as silent, so nothing needed is dropped.
3. An honest node must not relay enough to pass its own quota, or one liar would silence all. So a charged item is listed only to a node that is sealing, which allows for the quotas of the lister's neighbours.
4. Delete a charged spend as a kept write is deleted: once it is ruled unsaved, its parents are denied, and 5 members have been shown its signature.

It needs a new level, since an older node relays all junk and lists again what was deleted. The charges need a new store format. How step 3 stays bounded over many handovers is not worked out.

**Test.** `a_member_cannot_plant_any_number_of_spends_of_coins_that_never_were`, in `crates/node/tests/node/junk.rs`, is expected to fail.
