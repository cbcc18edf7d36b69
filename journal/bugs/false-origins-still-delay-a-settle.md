# False origins from many addresses delay a settle

It is what [the fix for a blocked settle](liar-blocks-a-settle.md) left.

**Found by** an independent tester (a model) of that fix, on real processes.

**How it shows.** 8 to 16 subnets take turns to send a recipient's settle under 8 false origins, about 900 writes a second to each member. At round trips of 160 to 200 ms the payment was collected after 20 to 62 s, in five runs.
At 80 ms it took 12 s, and from one subnet under 6. Meanwhile the payer can still destroy it.

**Cause,** by reading. A false origin holds one of the key's 8 places for its check's round trip, and the next copy takes that within milliseconds.

**Fix.** Recipients no longer sign anything to make a payment final. Any spend now [brings its parents' certificates](../settled-by-the-payer.md), which a false origin cannot, and such a spend takes none of the 8 places.
One whose certificates do not fit still competes for them.

**Test.** `a_spend_with_its_certificates_needs_no_place_even_beside_many_addresses_on_long_paths`, in `crates/node/tests/node/false_origins.rs`.
