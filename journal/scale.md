# 40,000 nodes in one process, and what grew with the fleet

**Problem.** The simulator stopped at 1,600 nodes. Each held its own roster, in memory and on its virtual disk, so 40,000
would have taken hundreds of GB. And its real time for a payment rose from 6.4 to 11.7 ms between 25 and 1,600 nodes,
for no known reason.

## Memory

| Option | Verdict |
|---|---|
| A persistent tree, or copy-on-write chunks | Not built. Callers take slices of the roster, and nodes that apply the same fact to a shared tree still end with 40,000 copies of the path. |
| A shared base with a delta for each node | Not built. An hour's delta is about 200 KB a node, and every lookup would consult two structures. |
| Whole rosters, found again by content | Chosen. Nearly all nodes agree nearly always, so few versions are alive. An adoption is a sum of hashes and a lookup. A real node has no pool, and changes its own copy in place. |

A virtual disk keeps four bytes for each fact that it is given. The roster's memory of past changes went from 80 to
16 bytes a change, for real nodes too.

## Time

An hour is about a billion messages. Districts run in lock step for one link delay, each an ordinary `World`, so there
is no second engine. They exchange messages in the order of their numbers, which makes a run independent of the threads.

A node's turn comes with none of its memory in any cache, so the profile is flat, and an idle node-second costs about
twice as much among thousands of nodes as among 25. Measured on a busy machine, in µs for one idle node-second:

| Tried | Nodes | Before | After | Kept? |
|---|---|---|---|---|
| glibc with huge pages and a larger thread cache | 4,000 | 72 | 64 | No |
| mimalloc | 4,000 | 72 | 37 | As a feature. The lab's real nodes are the same program, and must keep the product's allocator. |
| Prefetching a node's fields before its turn | 3,000 | 43 | 42 | No |

Threads wait for the slowest district in every step. A joiner that loads its first roster holds all up for about 0.1 s.
In 120 s of churn at 40,000 nodes, 32 quiet cores were 38% busy and took 41 s, which would make an hour 20 minutes.
The whole hour ran once, on 12 cores of a busy machine: 41 minutes, 4.3 core-hours, 27 GB and no violation.

## What grew in the product

| Found | Fix |
|---|---|
| Every fact made every node plan its whole territory again. | A fact that lies in no followed view, under a well-filled prefix, is skipped. |
| Asking for a position's past groups went through all 4,096 remembered changes, and built a map of them. | Only changes under a prefix that has always held a group are undone. |
| A lookup halved its way through megabytes, twice for a key. | It guesses the place from the position. |
| The seeds sent the whole roster to every joiner. Both factors grow with the fleet. | Seeds give only digests, and any member the pages. At 6,400 nodes the busiest node went from 12,191 to 2,118 bytes a second. |

Fetching digests from a random group too would take the rest off the seeds. But any captured group could then hand a
joiner a false roster, so it was not done. Two costs therefore still grow with the square of the fleet: a seed hashes the
roster for each joiner (the busiest of 40,000 nodes sends 10.8 KB a second), and a node shifts half of its sorted roster for most facts. Copying memory was 7% of an idle
node's CPU at 40,000, in a profile that also caught a listing of the members. Chunks would end that, at the price of the
slices.

Lookups also grow: from none to 40 messages and 14 KB a payment, at 6,400 nodes as at 40,000.

With those fixes, equal rosters shared and the upkeep measured apart, a payment took 3.0 ms at 25 nodes, 3.9 ms at 1,600
and 5.1 ms at 40,000, for no more messages. (On a busier machine it was 4.6, 5.2 and 7.4.) What is left looks like the simulator's own cache misses, but the machine had
no counters to prove it.

## Wrong guesses

- **That a short burst would do.** With the upkeep taken off, 100 payments on 10,000 nodes gave a negative
  count of membership messages. The default burst is 10 s of the peak rate, or 3,000 payments if that is more.
- **That staggering the starts by pausing nodes would stagger their polls.** Nodes poll on their own clock's grid, and all
  clocks began at zero, so the whole fleet polled in unison. Nodes now start at different times.
- **That key exchanges make a real fleet dearer.** `saturate` took 1,829 µs a spend on 200 nodes and 4,996 on 1,000, on
  the same 32 cores. But a profile of 400 nodes was flat, and nearly half kernel. At an equal load for each node, a payment
  cost about the same from 25 to 500 nodes. On 12 cores, 75 nodes took 928 µs and went to sleep 5 times a spend, and 375 nodes
  took 2,265 µs and 23 times. So a larger fleet on one machine has less to do in each turn, and each fsync.
