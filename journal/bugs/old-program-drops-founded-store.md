# old-program-drops-founded-store

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** 0.2.0 set aside a store that 0.3.0's `node found` had made.

**Cause.** `found` wrote new rows, and only the first run wrote the format number.

**Fix.** Both go through `take_format`, before any other write. The format is 4.

**Test.** `every_store_that_this_release_writes_bears_a_format_that_earlier_ones_refuse` in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** None.
