# A killed genesis could leave a network without its treasury

**Found by** an independent tester (a model) of the operator's tools, as a lead from reading.

**How it showed.** With the treasury's folder unwritable, `genesis` failed and left a complete `network.toml`. Founders could have launched a network whose money nobody held.

**Cause.** The network's files were written before the treasury wallet, which holds the only copy of the seed.

**Fix.** The treasury is made first, and `network.toml` is the last file. A kill in between leaves nothing to launch.

**Test.** `a_genesis_that_stops_before_its_treasury_leaves_no_network_file`, in `crates/thistle/tests/commands/joining.rs`.

**Cost.** None.
