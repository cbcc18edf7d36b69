# A restore beside a running server said that the network had not answered

**Found by** following a lead of an independent tester (a model) of disk faults.

**How it showed.** On a healthy devnet, 1 of 130 restores beside a running copy exited 1, with one note unknown. Its balance was right, and the next `sync` was complete.

**Cause.** A sync tries all notes and then writes to the archive, which makes it read what other copies have written meanwhile. An unpaid note on such a page had no attempt, and was counted as one that got no answer.
The virtual network gives the same report in this way. The real run was not traced.

**Fix.** The sync then searches once more. A note that arrives during that second search still leaves it incomplete.

**Test.** `a_restore_tries_a_note_that_another_copy_archives_meanwhile`, in `crates/wallet/tests/wallet/junk.rs`.

**Cost.** A second search, in that case only.
