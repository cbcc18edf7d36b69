# restore-not-repeatable

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A `restore` that had timed out was refused when run again.

**Cause.** The folder was refused as occupied before the words were read.

**Fix.** If the folder holds the very wallet that would be made, on the same network, `restore` and `watch` go on with its sync.

**Test.** `a_restore_that_timed_out_is_run_again` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** None.
