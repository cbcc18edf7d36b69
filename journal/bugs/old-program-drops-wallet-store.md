# old-program-drops-wallet-store

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** 0.2.0 set a 0.3.0 wallet's store aside as damaged, and the repeat of an interrupted `send` then paid twice.

**Cause.** 0.3.0 changed the store's rows and kept its format number.

**Fix.** The format is 2. A store of format 1 opens as it is, and takes the new number with its first write.

**Test.** `every_store_that_this_release_writes_bears_a_format_that_earlier_ones_refuse` in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** A wallet cannot go back to an earlier release.
