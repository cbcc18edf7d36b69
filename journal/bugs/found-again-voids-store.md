# `node found` overwrote a working store

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With `network.toml` missing, `node run` advised `node found`. That reset the store's incarnation and duties to those of genesis, which made it an old copy
for good. With two more members lost, money stayed frozen.

**Cause.** Only `network.toml` marked a node as seated. `node join` had the same mistake, and would have bought a founder a ticket.

**Fix.** A store marks it too. `run`, `found` and `join` then all say to copy the network's file in. A founding can still be repeated until the store has run.

**Test.** `seats::a_store_that_has_run_is_not_founded_again_and_one_that_has_not_is` in `crates/thistle`.

**Cost.** None.
