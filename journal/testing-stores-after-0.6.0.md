# Testing stores, after 0.6.0

An independent tester (a model) tried [the changes to stores](old-disks.md) on seven real nodes. They kept their stores on XFS, btrfs, tmpfs, overlayfs, bindfs, fuse-overlayfs and mergerfs, one each.

## What broke

| Find | State |
|---|---|
| [`rclone` that tracks renames by size](bugs/restore-that-renames-passes.md) passed on 4 of 7 | Fixed |
| [btrfs lost the sync's number in a power cut](old-disks.md#the-number-in-the-file), 5 of 5 times in a model | Fixed. No test in the suite, since it needs a mount |
| [The demo was refused on fuse-overlayfs](bugs/demo-is-refused-in-a-rootless-container.md) | Fixed |
| [A bad page of a journal ended a busy node](bugs/one-bad-bit-on-btrfs-keeps-a-node-down.md) | Fixed |
| [A backup of 0.6.0 passed on bindfs and mergerfs](bugs/inode-only-disks-err-both-ways.md) | Fixed if the tool restores times |
| After a new mount of FUSE, 0.6.0 itself takes a store for a copy | Open, in the same file |

## What held, after the fixes

| Trial | Result |
|---|---|
| All nodes are killed in each of 7 payouts, with new mounts, and twice going back to 0.6.0 and upgrading | No copy. The payer lost exactly the 2,100 tokens of its rows. |
| Restores by `rclone` in three ways, `rsync` in two, and `tar` | 7 of 7 are copies each time. |
| `rsync --size-only`, which skips the head | No old store served. The one node whose log was read had set its store aside as damaged. |
| Three power cuts each of ext4, XFS and btrfs, as images of the disk | No copy, and the length of `synced.N` was kept. `rclone` after the last made all three copies. |
| A btrfs snapshot is taken, and then put in the store's place | Only the second makes a copy. |
| A bit flips under btrfs in each of 10 kinds of file at a start, and 6 during payouts | The node goes on as the original, and the payouts end well. |
| A wallet on each file system pays, and repeats that after a new mount | It pays once. This was run before the fixes. |

A bad page in a file of records, while its parity has one too, keeps a node down with the file's name. The check renews such parity at its next pass.

Not tried: NFS, ZFS, a real SMB share, and the whole test suite on overlayfs. The demo passes there.

## The changed tests

| Test | Verdict |
|---|---|
| Six tests of honest stores of 0.5.0, replaced by one | Right. Their mechanism is gone, and the new test demands the opposite. |
| `crashes_lost_renames_and_chores_raise_no_alarm` | Right. The head is written after the rename is durable, so no crash leaves the old test's state. |
| `crash_unfollowed` | Its stores now all fall to the rule for marks of 0.5.0. One test still fails without the rule for a missing `synced.N`, as a trial showed. |
| `upgrade-stall-0.5.0` | Its promises are the same, and its operators follow the manual. One run had no violation in 2,039 payments. Only `upgrade-stall-0.6.0` now shows that a group reopens with no operator. |

The tester changed two. `the_trace_of_progress_keeps_the_layout_that_0_6_0_reads` reads 512 bytes, as that release does.
`a_node_outlives_an_unreadable_page_anywhere_in_its_store` does not ask that the hole in `synced.N` be written again, since a hole has no sector.
