# After `node keep`, a backup folder ran while its node's disk was missing

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** As in [the earlier bug](backup-folder-runs-while-disk-is-missing.md), if `node keep` had been run since the service last started the node.

**Cause.** `run.json` had the node's tenancy as of that start. `keep` gave it one, so its backup passed for a later tenant of the seat.

**Fix.** The tenancies of running nodes are read again with each search for new nodes, and as the service stops.

**Test.** `services::even_if_its_seat_was_put_into_a_keyring_while_it_ran`.

**Cost.** Two small files are read for each node, every 2 s.
