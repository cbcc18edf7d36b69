# A node that never joined is told that it has a seat (open)

**Found by** an independent tester (a model) of the core.

**How it shows.** With another node's volume at `store/`, `node join` says that the new node has a seat. An empty volume avoids it.

**Cause.** `NodeDirectory::has_seat` takes any store for this node's.

**Fix.** None has been tried. The first to try: read the store's owner there, and refuse another's as `node run` does.

**Test.** `reused_volumes` in `crates/thistle`, expected to fail.
