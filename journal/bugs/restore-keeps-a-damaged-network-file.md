# restore-keeps-a-damaged-network-file

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** A repeated `restore --network FILE` failed on the folder's damaged `network.toml`, although it was given a good one.

**Cause.** It read the folder's network from that file alone.

**Fix.** If `network-id` names the given network and the words are the wallet's, the given file replaces one that cannot be used. A folder with no `network-id` is still refused: copy the file there.

**Test.** `a_repeated_restore_replaces_a_damaged_network_file_with_that_of_its_own_network_only` in `crates/thistle/tests/commands/folders.rs`.

**Cost.** None.
