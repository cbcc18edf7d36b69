# The entry of a new node or wallet folder is never synced

**Open.**

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Run `node join` or `wallet create` under strace, with a `--dir` that does not exist. The folder is synced, and its parent is not. POSIX lets a power cut then take the folder, with the key that owns a paid price. No loss was shown on a real file system.

**Cause.** `crates/program/src/files.rs` and `crates/embed/src/directory.rs` make folders and do not sync their parents.

**Proposed fix.** Make folders in one function, which syncs the parent of each new one.

**Test.** None yet.
