# repeated-restore-ignores-its-network-file

**Found by** an independent tester (a model) of payments.

**How it showed.** A `restore` with an old network file timed out. Its repeat with a current file failed on a healthy network.

**Cause.** The repeat compared only the network's id, and used the folder's old file. So did making a wallet in a half-made folder.

**Fix.** In both, the given file replaces the folder's, if it is of the same network.

**Test.** `a_repeated_restore_takes_the_network_file_that_works` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** An older file replaced a newer one too, [which was a bug](repeated-restore-loses-fresh-network-file.md).
