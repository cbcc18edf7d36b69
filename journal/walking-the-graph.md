# Walking the graph: the audit, and deep walks

Figures are from `thistle-lab walk` with real node processes on one 32-core VM. Other builds kept its load average
between 60 and 130 throughout, so times are single noisy runs unless a range is given.

## The audit sweeps; it does not walk forward

The plan was to follow outputs forward from genesis with quorum reads. Working out how that would name invented money
showed that it could not: a forged spend has no path from genesis, so a forward walk meets it only if it is later merged
with real coins. Until then the books would balance. It would also cost 14 datagrams a spend, and a read for each
unspent output, of which genesis may have 3 million.

So nodes list their saved spends in pages, and the audit merges the lists of each group. The forward walk was never built.
The wallet's backward walk does the checking for both commands.

A sweep is not a snapshot. We did not ask nodes for one: the walk reads any parent that the sweep missed, which leaves a
set closed under ancestry, and the books of such a set must balance. Under full write load, 8,665 single reads closed an
audit of 131,888 spends.

What it costs: a second audit still lists every key. A per-node log of saves would avoid that, at the price of an index
that grows with history.

### Speed

| Version | 411,000 spends, cold | Peak memory |
|---|---|---|
| Signatures verified a page at a time; a look-up for each verdict and output | 23 to 26 s | 65 to 68 MB |
| Batches of 2,048; three table scans in step | 19 s | 77 MB |

A first run with 43,000 spends gave 27,000 a second and looked like enough; ten times the history gave 17,000. With
211,000 spends the final version takes 7.0 to 8.4 s and 73 to 76 MB. The rate falls as the cache grows, because judging
makes random look-ups in it, on one thread. On a quiet 8-core VM, 1.5 million spends took 57 s.

The first audit of that size, under load, ended with "too few of the nodes answered", though all were well. I suspected the
nodes' budget for scans. The fault was the auditor's. The client's clock stands still while a task runs, and judging ran on the
cache for over 15 s without a break, so the read of a late parent had timed out before it was sent. Judging now rests
every 1,024 steps. A plain yield would not do: the next 255 walks would overtake the resting one and repeat its ancestors.

## Deep walks

An ancestor's address is known only from its child, so a chain costs one round trip a link.

| Option | Verdict |
|---|---|
| Nodes forward the walk to each other | on paper: still linear, at half a round trip a link |
| Sweep the whole network, as the audit does | on paper: follows all history, not one coin's |
| The note lists some ancestors | on paper: about 25 fit, so 10,000 links still take 400 round trips |
| Nodes build a skip list during the parent check | on paper: puts work and bytes on the path of every write |
| Payers build a skip list, and pass its state on in the note's padding | built |

| At an 80 ms round trip | Without shortcuts (`--no-shortcuts`) | With |
|---|---|---|
| 500 links | 40.6 s | 2.4 s |
| 10,000 links | not run; 800 s by the line above | 2.4 to 2.5 s |

The cost is 8 bytes a transaction on average, and 4 for the list's length. Shortcuts stay outside the transaction id, since
a settle must depend on its input alone and a restored wallet may have lost the trail. So they cannot be trusted, and the
walk uses them only to fill its cache. A payer that leaves them out makes its own stretch of the chain slow to walk.

We expected the rounds to be about twice the logarithm plus 16, some 40 for 3,000 links, and wrote a test that killed such
a walk after 26 round trips. The walk had already ended. Its replacement kills the walk after every round trip, and found
a real fault: hints were taken off the queue on disk when their read began, so a killed walk lost the reads in flight and
resumed almost serially. The queue's front is no longer stored.
