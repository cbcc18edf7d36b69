# `node join` sold a founder a ticket

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A founder had lost its `network.toml`, and `node run` advised `node join`. That paid a ticket's price for a seat that the node already had.

**Cause and fix.** As in [found-again-voids-store](found-again-voids-store.md). `join` refuses a directory that has a store and no network file, whether or not the store has run.

**Test.** `foreign_stores::join_sells_no_ticket_to_a_founder_that_has_lost_its_network_file` in `crates/thistle`.

**Cost.** None.
