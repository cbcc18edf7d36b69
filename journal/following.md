# An audit that follows, and the network's health

## The problem

No audit had finished on 40,000 nodes. A warm one listed every key again, so its cost went with all history, and nothing
could notice a captured group in time. Nor could anybody ask whether the whole network worked: `node status` knew one neighbourhood.

## What is new: the options

| Option | Verdict |
|---|---|
| Repeat the audit | Measured: 7 s of CPU for each round at 150,000 spends with nothing new, and linear from there. It remains at level 1 |
| A tree of digests for each cell, to compare | On paper: an index at every node, on the path of every write, and several round trips for each zone that has changed, which at this load is all of them |
| Nodes push what they save | On paper: state for each auditor at each node, and an auditor that is away needs a log anyway |
| Follow outputs forward, and read the payments that clients report | Misses invented money, [as before](walking-the-graph.md) |
| Read the log that each node already keeps for its neighbours | Built. It costs a node no write, and one look-up for each record |

A log shows what one node has marked, and an audit needs what a *group* has saved. So a zone is current only while 5 members of each of its
groups are sealed and have unbroken logs since it was last current. A chunk breaks a log in its cell, since it names no records.

A simpler rule, never built, lists a zone again whenever its members change. With 3% of the nodes replaced each hour, that reads all history about every two hours.
Under the rule that was built, 10 of 30 members left one by one and no zone was listed. When all 9 disks were wiped behind the auditor's back, it listed them and found everything.

A record that fewer than 5 tell of gets a read of its own a round later. Those reads run beside the rounds, since an undecided one takes 15 s.
A liar can make such records up, so only 16 of each member's are read unless 3 members tell of them.

## Health

The same request says where a node is sealed, so `health` asks every member once, and counts 5 for each cell.

| Option | Verdict |
|---|---|
| Ask one group for its list of stalled cells | On paper: one round trip, but at 40,000 nodes that list is minutes old, and it is empty when everything is stalled |
| A read in each cell | On paper: 7 requests for each cell, and it names no silent member while a majority answers |
| An empty page of a scan, from each member of each zone | Over twice the requests. It needs no new message, so it is what level 1 gets |
| One request for each member | Built |

## At 40,000 members

These are the product's client against scripted members, in virtual time at 80 ms (`crates/audit/tests/audit/full_size.rs`). They leave out the
transport, whose first contact with a node can cost another round trip, and all CPU time.

| | Requests | Seconds |
|---|---|---|
| `health` | 72,592 | 3.6 |
| `health`, with a fifth of the members dead | 144,924 | 14.6 |
| The first round, which lists 9,626 empty zones | 178,311 | 7.4 |
| A round with 60,000 new spends and their settles | 49,255 | 0.56 |
| A round with nothing new | 40,000 | 0.4 |

Most of `health`'s time is the lookups, of which a client makes 128 at once. A sweep now has 256 slices in flight where it had 64.

A group with 5 liars saved a spend of a coin that genesis never paid, and hid it. The audit named it 1.8 s after its child was final in an honest
group, on 40 simulated nodes. My first script did not hide it: the liars' logs led their honest neighbours to mark it, and the audit had it at once.

## The roofline

This is on paper. 6,000 payments a second are about 8,000 spends, and as many settles.

| Resource | Least | Now |
|---|---|---|
| Bytes in | 2 MB/s, for each spend once | 13 MB/s by count: 9 holders list each spend and settle, at about 76 bytes |
| Requests | One for each 32 spends | 4,000 a second for the members, and 1,000 for the spends |
| Signatures | 0.15 cores, at about 20 µs each in batches | The same, spread over all cores |
| The thread that drives the network and the cache | Under 0.1 core, to decrypt and decode | See below |

## What it costs

All these ran on a 32-core machine whose load average was 90 to 140, so they are CPU times, and high. **Nothing was timed on a quiet machine, and no real
load above 200 payments a second was followed.** The script is `experiments/following/measure`.

| | Before | After |
|---|---|---|
| A cold audit of 60,394 spends, release build, twice each: CPU for each spend | 134 to 137 µs | 88 µs |
| Its peak memory | 65 to 71 MB | 126 to 129 MB |
| One row for each key, with the latest in memory, by itself: 150,394 spends, test build, once | 170 µs, 142 MB | 125 µs, 223 MB |
| A larger block cache and more slices, by themselves | 166 µs, release build | 166 µs, test build, so this shows nothing |
| Following 200 payments a second on 12 nodes, release build | | 166 µs for each spend, 125 of them on the main thread, in 39 MB |

The profile before had about 40% in the store: each spend cost a dozen look-ups in five tables.

With `--follow-audit`, the lab's audit ended within 6 s of the load in each of the four runs where I noted that. It was sound, and the run had no violation, on the traces `calm`, `liars`, `churn`,
`crashes`, `blackout`, `disks`, `flapping`, `storm`, `split` and `outage`, with 12 to 30 nodes.

## What stands in the way

One thread decodes, keeps the cache and judges. At 125 µs, 8,000 spends a second would just fill it. That figure has the crowded machine in it, and each round's
fixed cost at a small load. But it lacks a cache of millions of spends, in which an old parent costs a read of the disk. An audit that falls
behind loses nothing, since a node's log holds 512,000 entries. The next step is a thread for the network and another for the cache, or one auditor for each part of the address space.

The final sums of `--follow-audit` still scan the whole cache, and were not timed with 3 million genesis coins.
