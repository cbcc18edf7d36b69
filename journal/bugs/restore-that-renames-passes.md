# A restore by a tool that tracks renames passes

**Found by** an independent tester (a model) of the fixes to stores.

**How it shows.** Seven running nodes are backed up, and pay 1,000 tokens. `rclone sync --track-renames` (1.60, which writes in place) puts the backups back, after a crash or while they run. None counts as a copy, and the tokens are paid again. Without that option all seven do.

**Cause.** `synced.N` has the same bytes under every name. So the tool renames the live file to the backup's number, and the store is just as it was at the backup.

**At first no fix was built.** These were weighed by reading.

| Idea | Why not |
|---|---|
| Write the number into the file before each rename | Its reader refuses further bytes, so that changes a format. And a power cut could then tear the file at any sync, which makes an honest store a copy. |
| A running node compares the name with its own count | It does nothing for a stopped one. |

**Fix.** The first idea, [with the number in a field that 0.6.0 ignores](../old-disks.md#the-number-in-the-file). No format changes, and the other bytes stay as they are, so a torn write harms nothing.
With `rclone`, 7 of 7 real nodes are held back.

**Test.** `so_does_one_that_is_put_back_by_a_tool_that_tracks_renames`, in `crates/store/tests/restores.rs`, fails without it.

**A second way.** An independent tester (a model) added `--track-renames-strategy size`, and 4 of 7 real stores passed, since the file kept its length. Now the length changes, in place of the number.
`or_by_one_that_tracks_them_by_size_alone` failed before. With that option, one backup in 4,096 still has the live file's length.

**The rest.** The file's bytes and length together give the number of its last sync, whatever it is called. A store that has had fewer syncs than that is a copy.
`a_trace_that_a_tool_gave_its_old_name_back_shows_whatever_its_length` shows it. It costs one `stat` at the start.
A tool that first renames the live file, and then writes the backup's bytes over it in place, has made [a snapshot](short-rollback-unseen.md): all that the store can read is as it was, but for a time that `chown` sets too.
