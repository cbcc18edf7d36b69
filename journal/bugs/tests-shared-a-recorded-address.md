# Two tests started nodes at one recorded address

**Found by** running the command tests over and over: `so_are_the_stores_of_earlier_releases_which_name_no_owner` failed once in 14 runs.

**Cause, by reading.** A recorded node's address is in its files. The upgrade tests take turns by a lock, and this test did not. A node opens its socket before it looks at whose store it has,
so beside an upgrade test it ended with another error than the one expected.

**Fix.** The test takes the same lock. Its assertions are unchanged, and so is the product.
