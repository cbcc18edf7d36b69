# Full links, and 500 facts at once

**Problem.** The [first run at the full size](full-size.md) collapsed when a lost machine's 501 evictions spread, and never
recovered. A machine's link carried about 95 datagrams a second for each of its nodes, and the steady load took half.

A first form of `thistle-lab outage`, with one link for each district, reproduced that. With 500 of 4,096 nodes lost, each
node offered, in datagrams a second:

| Kind | Before | At the evictions | A minute later |
|---|---|---|---|
| Facts: certificates, bare facts, relays | 0 | 58 | 1 |
| Roster comparisons and inquiries | 0 | 6 | 27 |
| Wallets' lookups, and zones sent back | 0 | 88, and then 145 | 61 |
| Wallets' other requests and their replies | 7 | 8 | 29 |
| Parent checks and votes | 18 | 9 | 28 |
| Copying and hearings | 18 | 38 | 40 |
| All, with pings and stamps | 48 | 222 | 192 |

So the facts were only the trigger. The largest load came from wallets: any step that was one timeout late searched up
to 55 groups for a newer route, every second.

## A burst of facts

Each fact has its own relays, so nothing in a tree could share a datagram.

| Option | Verdict |
|---|---|
| Send certificates in batches | Rejected on paper. Only 3 fit a datagram, and checking 500 takes a machine of 500 nodes about 9 s on 8 cores. |
| Fixed relays, which could batch at every level | Rejected on paper. A hundred nodes would each send 20,000 datagrams, and be special. |
| Drop the tree in a burst, and let comparisons do it | Rejected on paper. Hearsay needs 3 holders in one group, so it crosses the fleet slowly. |
| Only pace the trees | Rejected on paper. It is still 1,100 datagrams and 500 signature checks a node. |
| A leaf's relays check the certificate, and tell the leaf bare facts in batches | Chosen, with pacing. They already are the nearest members to one place, so 3 of them are witnesses under the existing rule. |

A calm fleet keeps the quick path. Being stale costs little: a parent check in a changed group takes one more round trip.

Three more things had to give way:

- **Comparisons.** Nine differing facts made a node fetch the whole roster, and finding anything started two more
  comparisons. A sum is now traced back through the peer's latest changes. In a burst, only the neighbourhood is compared.
- **Hearings.** One change cost about 2,000 datagrams, half of them from nodes that only keep their lists short. Those now ask
  later. With that and slower evictions and returns, losing a twentieth of 640 nodes went from a p99 of 3,062 ms to 531.
- **Returns.** A restarted machine's nodes all came back within a second, before anyone had turned to bulletins.

## Retries

Every window and timer was for one peer. Among 40,000 nodes a wallet meets each about once, so none ever closed. And a
round trip was sampled only from calls that were not resent, so a sudden queue was never measured.

| Signal of a full link | Verdict |
|---|---|
| The share of calls without an answer | Rejected on paper. Two dead members of 7 look the same. |
| The round trip alone | Rejected on paper. A node that is short of CPU holds requests on purpose, and has its own rules. |
| The share of *answered* calls that were late | Chosen, for clients and nodes. |

The first window for repeated parent checks always let a tenth of them run, to keep the promise of a burn within a minute.
With 500 waiting writes a node, the link was still full after 10 minutes. Dropping that floor on a full link was not
enough: the members' queues drifted apart, and vote reminders took the checks' place. With a voted write moved to the front
and rarer reminders, all 2,000 were saved in 318 s. The link would allow 100 s.

## Results

All on links of 95 datagrams a second for each node, with no violation. The steady load is now 37, since quiet logs are polled
less often.

| `outage` | Busiest 2 s | p99 | Worst 10 s |
|---|---|---|---|
| `--nodes 16384 --machines 32 --after-s 60`: 512 nodes lost and back | 59 | 492 ms | 551 ms |
| `--nodes 640 --machines 20 --absent-s 70 --after-s 30`: a twentieth | 71 | 531 ms | 722 ms |

In the first, 1,024 facts cost each node about 680 datagrams: 374 of bulletins, 161 between relays, and the rest singly or
by comparison. That is two thirds of one for each fact, where the trees alone took over two, and it comes at no more than about 12 a
second. Bulletins leave on time, not when full, so the pacing that keeps the rate low keeps the total high.

With `--nodes 1024 --machines 20 --choke-s 40 --after-s 100`, payments were quick again about 90 s after the links were.
40,000 nodes were not simulated: in a burst no two rosters are equal, and 16,384 took over 50 GB.

## Wrong guesses

- **That fixing the facts would do.** With bulletins alone the fleet collapsed just the same, on lookups.
- **That a link for each district would do as a model.** It put whole groups behind one queue. Dealing nodes to machines in
  turn was no better, since neighbouring machines then shared all their groups.
- **That clients could reopen once answers took under 0.8 s.** The fleet then sat at that queue, where nodes' own resends double
  every cost, and the backlog grew.
- **That one whole comparison a minute was harmless.** All nodes counted from the start of the same burst, and offered
  242 datagrams a second together. It is now left to chance.
- **That a poll's resends measure its lateness.** Quiet polls start with a raised count, so every calm node took its link to be full.

## Still open

- Recovery is slow. At a round trip of a second, nodes resend checks and fetch records that are merely on their way.
- A wallet with one payment cannot start fewer. Millions of such wallets only stretch their timers.
- A machine that restarts fills its own link for some seconds, while its nodes catch up.
- A relay cannot pass on a certificate from a jury that it does not know yet. Such facts wait for a comparison after the burst.
