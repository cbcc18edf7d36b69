# timeout-does-not-bound

**Found by** an independent tester (a model) of the wallet.

**How it showed.** `send --timeout 1` took 8 s, and `sync --timeout 1` waited as long as another command held the folder.

**Cause.** Each wait had the whole limit, and those for the lock, a minted id and the archive had their own.

**Fix.** The limit is a deadline from the command's start, and bounds all of them.

**Test.** `a_timeout_also_bounds_the_wait_for_another_command` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** Time spent typing a passphrase counts. A payment that ends at the deadline leaves its payee's record to the next sync.
