# The entry of a new node or wallet folder is never synced

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Run `node join` or `wallet create` under strace, with a `--dir` that does not exist. The folder is synced, and its parent is not. POSIX lets a power cut then take the folder, with the key that owns a paid price. No loss was shown on a real file system.

**Cause.** `crates/program/src/files.rs` and `crates/embed/src/directory.rs` make folders and do not sync their parents.

**Fix.** `make_folder` makes the folders of nodes, wallets and shops, and syncs every folder above on that file system. It syncs old ones too, since a killed command or the user may have just made them.
It passes over a folder that it may not read.

**Test.** `each_new_folder_is_synced_into_the_one_above`, in `crates/thistle/tests/commands/failed_writes.rs`. It sees the syncs, and cuts no power.

**Cost.** One fsync for each folder above, when a node or a wallet is made and when a server starts.
