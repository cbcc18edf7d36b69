# A server that slept through the end of a stall still reported it

**Found by** an independent tester (a model) that recorded clients' requests, on real processes.

**How it showed.** A served wallet was paused while some cells were listed, and resumed 45 s after they had reopened. Of 120 waiting payments, 25, 65 and 61 got 504, "this id is recorded in a stalled cell".
That answer means unknown, so nothing was paid wrongly.

**Cause.** `unless_id_stalled` answered from the client's list, however old.

**Fix.** If no group has answered for 3 s, it first asks one that is not listed, whose answers bring the list. If that takes over 2 s, the old list stands.

**Test.** `a_wallet_that_slept_through_the_end_of_a_stall_calls_no_id_stalled`, in `crates/wallet/tests/wallet/holes.rs`.

**Cost.** An idle wallet calls an id stalled one round trip later, and 2 s later if it is cut off.
