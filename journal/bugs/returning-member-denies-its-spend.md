# A displaced member returns, and denies what it has acknowledged

**Found by** a model of handover, which failed without the assumption that a node's own mark outlasts its release. The script `returners-denial` confirmed it.

**How it showed.** One member marks and acknowledges a spend, and loses the witness. A newcomer displaces it, and it drops the cell. The newcomer goes, so the group is back with the same id. Another member and the liar then complete the certificate, and a read calls the saved spend unsaved.
At the default sizes it takes 3 newcomers that all go again, since the first two leave the member a standby.

**Cause.** An acknowledgement names only its group, and a group can recur. A release shows that the successors have the record, but a lone mark does not pass on.
By reading, a record that they had waived would be gone too, and the member could then sign for its rival.

**Fix.** A node lists the groups that it has been in, on disk, until some member of each has a later stage. It empties none of their cells meanwhile. At the upgrade the list starts from its last 64 views.

| Option that was not built | Why |
|---|---|
| Abstain if a word names this node | Liars can forge such words, and a waived record leaves none. |
| Keep only the lone marks | Nothing knows which those are, after a crash or a copy in chunks. |
| Keep a fingerprint of each mark | It saves about half of the room, and every answer would have to consult it. |
| Take a new incarnation on returning | It pauses all the node's cells. |
| Put the view in the group's id | It needs a level, and ends certificates at every change of view. |

**Cost.** A displaced node frees a cell's room later. At 3% churn an hour a group lasts about 5 hours, and has usually ended before its member stops being a standby. In a network that only grows, the node keeps what it had, but copies no more of it.
A cell that 0.6.0 has already dropped is not brought back.

**Tests.** The script `returners-denial`, with the mutant `drop-what-could-count-again`. The scripts `dropped-denial` and `unnamed-denial` now evict the displaced member, so that it still drops the cell.
The fix also let the mutants `count-released` and `drop-unconfirmed` survive `empty-hands` and `lone-speaker`, whose speakers no longer drop the spend. They are now hunted with `evicted-hands` and `last-speaker`, the same scenes with the old group ended.
