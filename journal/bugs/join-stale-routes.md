# A join blamed a good address for the wallet's old routes

**Found by** an independent tester (a model) of groups.

**How it showed.** After 3 retirements, `join` failed each time with "too few nodes answer", until the wallet was synced.

**Cause.** The address was tested with a group from the saved routes, which nothing had checked. A stalled group would have done the same.

**Fix.** The join reads 8 random keys, and tests the address with the first group that gives a quorum. That also brings the list of stalled cells before the node key is drawn.

**Test.** `a_wallet_whose_routes_are_three_departures_old_buys_a_seat`, in `crates/thistle/tests/commands/joining.rs`.

**Cost.** One round trip, of 8 reads.
