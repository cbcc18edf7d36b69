# A cheaper catch-up

**The problem.** The p99 of `peak` is decided while restarted nodes catch up. Their roofline was put at 0.1 s of CPU each, where they took 0.5.

**That roofline is missed.** A restarted node saves about 0.1 s of 1.2, and no gain in the p99 is shown.

## The profile

`peak` ran with 28 nodes and 100 payments a second on 4 cores of a crowded machine, without LTO or AVX-512. Two or three nodes restart after 30 s, and `perf` sorted their first 5 s by function.
Runs differ in their changes of view, so only the rows that a change touches say anything. They are ms for each node.

| | Before: seeds 11, 12 | After: seed 12, twice | Change |
|---|---|---|---|
| Checking signatures | 169, 129 | 144, 137 | |
| Looking up what is lacking | 126, 128 | 100, 105 | An entry whose item another link is fetching waits unread |
| Grounds to store an item | 43, 54 | 39, 25 | The same. Holders are counted before the disk is read, and no group is hashed for that |
| The rest of sifting | 95, 107 | 85, 87 | The same |
| Storing slots and notes | 56, 49 | 47, 53 | |
| Searching the journal beyond its end | 59, 55 | 58, then **13** | Stored numbers looked like frames, and each cost a checksum. Now its writes must parse first |
| Listing its own ranges | 0, 51 | 33, 44 | None shown here. See below |
| Answering neighbours | 28, 119 | 112, 147 | |
| All, with ordinary service | 1,098, 1,261 | 1,161, 1,193 | |

The first form of the journal's search gained nothing, since an array's `map` was not inlined. The changes to sifting were not run apart.
A source no longer looks for the witness of a settled spend, which was 3 ms of a staying node's 1,200.

## Comparisons

**One listing.** A newcomer listed each of its pages once for every neighbour. It now keeps the digest until its log shows a change there. A young cell under load changes all the time, so `peak` gains nothing.
After a copy of 400,000 notes, comparing took 1.2 s of CPU where it had taken 4.4.

**That made it slower by the clock:** over 30 s, against 19. The node idled, with two pages under way to a neighbour. A pipeline may be twice as deep as it is used, and that was judged
at each answer. Small answers share a datagram, so the last of them always found nothing open. Cheaper questions had made them leave together more often. The depth is now judged when a question is asked.
Virtual time had hidden this. With both changes, comparing a million notes takes 19 s and 2.5 s of CPU, where it took 40 and 8.4.

## What stands in the way

- **Signatures alone pass the roofline** on this build. Most are of heads. Three logs can prove a head's ballot, but not its bytes, and a false value under a true ballot could lose a decision.
- **The disk is read once for each entry,** and again to store a head over the old one, which takes 27 ms.
- **Steady copying is 13 to 16% of a staying node's CPU** in this fleet. Its largest part is checking and storing what it fetches, by reading mostly as a standby. Nothing was cut there but the sifting.
- **A change of view costs more than a restart here.** Each new pair of neighbours compares each cell, in 32 parts once it has 5 pages. Serving that and chunks took a staying node up to 155 ms of 1,500.
  This fleet changes seven times as fast as one of 200 nodes. Fewer parts for short cells were not tried.
