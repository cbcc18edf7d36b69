# False origins from many addresses delay a settle (open)

It is what [the fix for a blocked settle](liar-blocks-a-settle.md) left.

**Found by** an independent tester (a model) of that fix, on real processes.

**How it shows.** 8 to 16 subnets take turns to send a recipient's settle under 8 false origins, about 900 writes a second to each member. At round trips of 160 to 200 ms the payment was collected after 20 to 62 s, in five runs.
At 80 ms it took 12 s, and from one subnet under 6. Meanwhile the payer can still destroy it.

**Cause,** by reading. A false origin holds one of the key's 8 places for its check's round trip, and the next copy takes that within milliseconds.

**Fix.** None was tried against this flood. Once a check has shown which transaction is saved at the lead, a member could refuse other origins without giving them a place.

**Test.** `so_do_those_of_many_addresses_on_long_paths`, in `crates/node/tests/node/false_origins.rs`, is expected to fail.
