# A known list of stalls costs little

**Problem.** In a rehearsal on 4,000 real nodes, words about stalls were 16 to 137 messages a payment. Lists for wallets were suspected. In virtual time, with one client at 50 reads a second, they were under 1%.
The rest was between nodes: each asked every member of every listed cell again at each check, and each change of a group cut the listed addresses anew, which every node told to 9 others as news.

| Option | Verdict |
|---|---|
| Check less often as a stall ages | Rejected on paper. The cost still grows with the list, and an old stall is seen to end late |
| Check one random cell, and all once that has reopened | Chosen. While any cell stays stalled, other nodes' lists keep coming and show the difference. Once none does, any cell shows it |
| Tell and follow up only addresses that are added or dropped | Chosen |

Messages a minute, in virtual time, with 300 nodes and 6 groups that have lost 3 members. One seed, with both changes together:

| Minute | Questions and answers before | After | Rumours before | After |
|---|---|---|---|---|
| The first | 181,818 | 122,653 | 25,322 | 14,539 |
| The second, with evictions | 197,526 | 20,692 | 16,747 | 4,214 |
| No change of any list | 126,450 | 16,356 | 4,220 | 4,214 |
| 12 neighbours are lost | 163,208 | 16,686 | 15,561 | 4,220 |

The quiet minute shows the first change by itself, and the rumours show the second. It has not been measured on real nodes.

**Cost.** Nodes may now cut the same addresses differently until their next rumour is due, which is 4 s, or 64 s at 40,000 nodes. Wallets draw lists meanwhile, at most once a second.

**What stands in the way.** Each node still hears each new cell's members itself, at 10 questions a second. A list of 1,000 cells would take it many minutes to learn. A list that members sign would end that.

## The census beside a stall

`health` took 16.5 s, and a following audit's rounds 20 to 38 s. Each gave a cell that did not work 10 s to change hands, however long it had been stalled. They no longer wait for a listed cell.
The audit's 10,000 single reads were the sum of all rounds. A round added a few hundred under load, and none at rest.
