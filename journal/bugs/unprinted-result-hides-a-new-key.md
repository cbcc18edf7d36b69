# A command made a key, failed, and did not say that it had

**Found by** following a lead of an independent tester (a model) of disk faults.

**How it showed.** With its output on a full disk, `node init` exited 1 and gave only the system's error. A repeat was refused, since the node had been made, and its entry was never shown.
`wallet create` and `genesis` hid their seed words in the same way, and `passphrase` its change. A pipe with no reader gave no message at all.

**Cause.** A failure to print was treated as in commands that change nothing.

**Fix.** These four say what they have done. `init` gives the entry in its error, and `create` and `genesis` name the command that shows the words. So does a `create` that fails after it has written the keys.

**Test.** `a_command_that_makes_a_key_and_cannot_print_says_how_to_go_on`, in `crates/thistle/tests/commands/failed_writes.rs`.

**Cost.** None.
