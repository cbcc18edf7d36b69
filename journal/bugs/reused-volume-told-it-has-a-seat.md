# A node that never joined was told that it has a seat

**Found by** an independent tester (a model) of the core.

**How it showed.** With another node's volume at `store/`, `node join` and `node run` said that the new node had a seat, and only lacked `network.toml`.

**Cause.** `NodeDirectory::has_seat` took any store for this node's.

**Fix.** It reads the store's owner, and refuses another's. A store of 0.1.0 to 0.3.0 is another's if it has had an incarnation and its roster lacks this node's key.

**Tests.** `reused_volumes` in `crates/thistle`, also with the stores that those releases left.

**Cost.** None.

**What remains.** An older store of a neighbour is not told from the node's own until `network.toml` is back. The node then refuses it.
