# An upgrade hung on a disk that stopped answering meanwhile

**Found by** an independent tester (a model) of [the fix for hung disks](hung-disk-stops-all-restarts.md).

**How it showed.** One node's mount stopped answering after `nodes upgrade` had begun. The command outlasted its `--timeout`, and the later nodes kept the old program.

**Cause.** It trusted its first look at each directory, and made the later ones on its own thread.

**Fix.** Each look has a thread of its own, and 20 s. The node is then passed over by name.

**Test.** `an_upgrade_passes_over_a_node_whose_settings_cannot_be_read_for_a_hung_disk`, in `crates/thistle/tests/commands/unattended.rs`.
