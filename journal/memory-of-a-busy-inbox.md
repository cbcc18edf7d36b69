# The memory of a busy inbox

**The problem.** On [40,000 nodes](full-size-of-0.7.0.md) one took 120 MiB, where the mean was 43 and the goal is 64. We guessed at the journal of the top shop's members, which may take 50 MiB more.

[A client](../experiments/busy-inbox/busy_inbox.rs) posted to one inbox on 4 real nodes, watched and listed it, and cleared each note a second later. That is the shop's 1,800 notes a second for 20 s,
and then its burst of 3,600 for 25 s. There was no other load. The members reached 77 to 79 MiB, of which 22 are the program's shared pages.

**The guess was half right.** Under heaptrack the heap peaked at 53 MiB:

| Part | MiB |
|---|---|
| The two journals, and their index | 23 |
| The copy of the log's end, which kept up to 20 s | 14 |
| Known entries | 5 |
| Arrivals | 3 |
| Blocks, parity and the socket | 7 |

A fixed threshold for `mmap` took 10 MiB off, so the journals' buffers also left holes in the heap as they doubled.

| Most resident, MiB. Three runs, and two of the last | 1,800 a second | 3,600 |
|---|---|---|
| Before | 54 to 57 | 76 to 79 |
| Beyond 8,000 entries, the log's copy keeps 2 s | 52 to 53 | 66 to 70 |
| After a long journal, the next has all its room from the start | 46 to 47 | **59 to 61** |

CPU and bytes written did not rise. The last build also has the journal's new index, which was not run apart. A neighbour that is over 2 s and 8,000 entries behind is now served from the store.
With notes cleared 10 s late, members took no more, since the toll slowed the posts.

**What is left.** The 120 MiB were not reproduced, and that node's identity is not known. A member of the top shop has its ordinary load too, so in a burst it probably still misses the goal.
The journal holds the bytes of notes that are already cleared. Reading values from its file would spare those, at a system call for each. That is not built.
