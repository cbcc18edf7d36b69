# A record could be served with its rival's witness

**Found by** an independent tester (a model) of copying, by reading. It was not shown on running nodes.

**Cause.** A node adds a cached witness to the record that a neighbour fetches, and matched the two by signature. A key of small order has one signature for all transactions.
A witness outlives a dropped cell, so a node that copied the cell again could hold the rival first. The neighbour would then drop the record as false, and miss the burn.

**Fix.** The transaction must match too.

**Test.** `a_rival_with_the_same_signature_does_not_get_the_witness` in `crates/node/src/records/witnesses.rs`.

**Cost.** One hash for each such fetch.
