# A founder's key was sold a ticket that no jury takes

**Found by** a developer (a model), by reading, and shown on the virtual network.

**How it showed.** A join with a founder's key, as in a directory restored with only `node.key` and `node.toml`, destroyed the price. A jury refuses a key that has a seat.

**Cause.** Only the directory's files said whether a key had a seat. A node that had joined is found by its ticket, but a founder has none.

**Fix.** Before it pays, a join asks the group at the node key whether their rosters have it, and goes by the first 3 that agree.

**Test.** `a_founders_key_is_paid_nothing_whether_it_is_a_member_or_was_evicted`, in `crates/join/tests/join/main.rs`.

**Cost.** Two more round trips in a join, and a new request on the wire, `HasSeat`.

**What is left.** In a large, old network that group may have [forgotten](../../docs/membership.md#old-left-facts) a founder that left long ago. So has the jury of the new position then, most likely, and it seats the key.
