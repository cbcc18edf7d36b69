# A copy of a store is another disk

**The problem.** Stamps expose an old disk only through a juror that has a later one and is running. So [three restored backups](bugs/short-rollback-unseen.md) lost a saved spend,
[five](bugs/late-juror-never-asked.md) passed each other, and those that then took writes [voided the real stores](bugs/old-disks-void-the-real-ones.md). The proof that no protocol can help
assumes that the node sees the same disk in both runs. With restored *files* it does not: the file system knows that they are new.

**What tells a copy.** `store/origin` holds the birth times of itself and of the head, and is made anew at each start and stop.

| Tried on paper | Why not |
|---|---|
| The head's inode | ext4 deals the same numbers again after `rm -r`, and FAT, SMB and some FUSE file systems deal new ones at each mount. It is used only where there is no birth time. |
| A record inside the store, about the head alone | `cp -a backup/. store/` writes over the head in place, and keeps its inode and birth time. |
| A file's change time | `chown -R`, which the manual asks for, changes it. So does a container's start. |
| No mark at `found`, so that founders can move the folder to `/var/lib` unasked | It was built so, and [backups from before the first run lost a payment](testing-seats.md). Such a founder now says `moved`. |

**What a copy does.** It may be a backup, or the only real store after a move to another disk. The node cannot tell.

| Option | Result |
|---|---|
| Begin a new life at once, as an exposed disk does | Three moves in one group, or one copied devnet, would freeze their money for good. |
| Refuse to start | A single move, which the manual allows, would need a new command. So would each reboot where files have no lasting identity. |
| Trust it once every juror has answered with no later stamp | A whole fleet could move unasked. But a backup that lacks only the last seconds passes, so the loss remains. |
| **Act as an empty disk, and leave the stored life alone** | Chosen. One whose groups work without it returns by itself. One that is needed waits, and its operator can still say that it was moved. |

The new life and its handover lists are held in memory until the node asks for an incarnation. Meanwhile it deletes no records, and its write counter stands still, so stamps still
expose a backup that is passed off as moved.

**A wrong guess.** A waiting copy first stepped out after 8 s, as an empty disk does. In a test with all 24 nodes copied, the fleet shrank to 7. It now steps out only if one of its cells works.

**Checked** in the simulator, with a passing patch that made a quarter of all restarts copies. In 200 seeds they were held back, and said to be moved when the storm ended: no check failed.
In 300 more they were left to take new incarnations: no safety check failed, and 25 seeds made no progress, since the oracle had not counted those disks as lost. With them counted, 300 passed. So a move without the command costs a group as much as a lost disk.

**Cost.** Two fsyncs at each start and stop. A move to another file system without `thistle node moved` costs a new incarnation, and three at once in one group stall it until one is given that command.

## Progress in a name

The mark ignored the store's progress, so [a backup of a run that crashed](bugs/backup-restored-in-place-pays-twice.md) passed, and so did [any backup without birth times](bugs/restored-stores-pay-the-supply-twice.md).

| Option | Result |
|---|---|
| Compare a journal's change time with its modification time | Alarms after `chown`. |
| Mark every few seconds | Two fsyncs each time, a window remains, and inodes are still used again. |
| A witness beside `store/` | It is restored with the directory. |
| A new field in the mark | Every upgraded store would be a copy. |
| A flag in `head` for "has had the file" | A new format, so no node could go back to 0.5.0. A row does as well. |
| **Rename one file after each sync** | Chosen. |

The verdict is kept in the mark, which is emptied at once. Otherwise the copy's own syncs would catch up with the name. [Later changes](old-disks.md) closed more gaps.

At first the rename was not synced, and after a power cut a backup [passed](bugs/power-cut-hides-a-restored-backup.md). We had guessed that stamps cover that, but they go back with the stores that hold them. It is synced now.
