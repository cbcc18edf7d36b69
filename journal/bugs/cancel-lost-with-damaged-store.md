# cancel-lost-with-damaged-store

**Found by** a developer (a model), from a tester's lead.

**How it showed.** A `send` waited at one copy, and a `cancel` at another timed out. That copy's store was damaged, and its `sync` rebuilt it and exited 0. The first copy then paid.

**Cause.** A cancel that no node had heard of was only in the store, which is rebuilt from the network.

**Fix.** Each cancel by the command, the API or the library's handle also has a file beside the store until it ends. A wallet that opens takes back those that its store lacks.

**Test.** `a_cancel_that_got_no_answer_outlives_a_damaged_store` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** Two more fsyncs for a cancel. After a power cut, a cancel that had just ended may run once more. What a takeover or a `join` has yet to stop has no such file.
