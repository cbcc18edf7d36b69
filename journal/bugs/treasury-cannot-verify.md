# A new network's treasury could not `verify`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `genesis` or `devnet`, `verify --to-genesis` in the treasury said that `genesis.bin` was missing.

**Cause.** An earlier fix makes the treasury before the network's files, from a draft in the temporary folder. A wallet links the `genesis.bin` that lies beside its network file, so it linked none, or a stranger's.

**Fix.** The draft has an empty folder to itself, and `genesis` makes the link. Writing `genesis.bin` first would have let a second `genesis` in the same folder overwrite it before it was refused.

**Test.** `a_new_networks_treasury_verifies_without_being_told_where_genesis_is`, in `crates/thistle/tests/commands/audit.rs`.

**Cost.** None.
