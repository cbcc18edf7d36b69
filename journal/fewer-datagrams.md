# What a payment sends, and what could be spared

**Problem.** 100 nodes and their wallets fill a 32-core machine at 6,000 spends a second, and p99 was well over the goal of
100 ms. At 40,000 nodes the limit is the datagrams that a machine's link carries. We guessed that both were a matter of
too many messages.

## The count

A temporary counter in the driver, on `trace calm --rate 300` and 25 nodes. The first column is of the first seconds, when many
coins are from genesis and have no parents. The second is after a minute, with fewer wallets and the renewals below.

| For one payment | Messages, early | Later | Bytes each |
|---|---|---|---|
| Parent checks and their answers | 149 | 188 | 77 |
| Votes | 84 | 84 | 98 |
| Writes, acknowledgements, confirmations | 42 | 42 | 500–600, 249, 74 |
| Intents, notes, `Prepare` and their replies | 33 | 29 | 931, 1,234, 166; 42–157 |
| Listings and their replies | 30 | 12 | 144, 59–115 |
| Pushed and taken notes | 8 | 17 | 1,200–1,300 |
| Polls of logs | 4 | 4 | 122; answers 4,300–5,400 |
| **Turns; of which with an fsync** | 131; 37 | 143; 36 | |

No `Commit` is sent, and the transport acknowledges nothing. So two thirds or more are the two 7-by-7 exchanges of each spend,
and little is redundant. In a large fleet it is otherwise: a node sent 51 datagrams a second, and the largest part, 18 or 19, was polls.

## Options

| Option | Effect | Verdict |
|---|---|---|
| A slow log with no news counts as quiet | Copying 18 → 4 datagrams a node a second in `outage`, of 51 | Kept |
| Frequent renewals of a watch go to 3 members in turn | 8 messages fewer for each renewal | Kept |
| Space a busy process's turns on a full machine | See below | Kept |
| A parent check asks 5 members, or 6 | 308 → 269 or 284 datagrams, but only 3% less node CPU, and p99 35 → 37 or 38 ms. One run each, with no faults | No. It also needs a timer for every slow member |
| Two members only mark, and neither check nor vote | About 100 messages fewer, on paper | No: with 2 faulty, nearly every spend waits for a timer |
| The client carries the votes, under MACs | 35 fewer a spend, on paper | No: half a round trip more, twice |
| One member relays the group's parent check | 98 → 26 a parent, on paper | No: a round trip more |
| The acknowledgement waits for the confirmation | 14 datagrams fewer, on paper | No: a certificate is what saves a spend whose votes were lost |
| A new watch replaces its host's old one | About 10 pushes fewer, on paper | No: only the lab's wallets come and go within a watch's 60 s |
| Fewer stamps | Up to 4 datagrams a node a second | No: a larger rollback would go unseen |

## Turns cost more than messages

A turn pays for a wake-up, cold caches, an fsync, a signature and a small batch of verifications. On a full machine turns do grow
by themselves, but only through the queue for a core, and that queue is the tail. Sleeping on purpose gets the same batches with
even waits. On 8 cores, a fixed 4 ms took a payment from 6,870 to 4,678 µs of node CPU, and p50 from 10 to 25 ms.

A fixed spacing would slow every chain of dependent requests on a free machine. So it follows the time that the thread
waits for a core, and an allowance of turns spares a node that is nearly idle.

100 nodes on a quiet 32-core AMD EPYC VM, alternately with and without. The host's other tenants slowed some runs on both sides.

| Load | Spacing: multiple, node's and client's limit | p99 without, ms | With |
|---|---|---|---|
| 2,800 payments a second, 30 s | 6, 8 ms, 2 ms | 170 | 183 |
| | 12, 10 ms, 2 ms | 185 | 117 |
| | 16, 10 ms, 5 ms | 137 | 98 |
| 3,100 (6,050 spends), 35 s, three seeds | 24 beyond 250 µs, 9 ms, 4 ms: chosen | 302, 187, 252 | 126, 184, 98 |
| `peak`, 200 nodes at 80 ms, 22 s, three seeds | 16, 9 ms, 4 ms | 459–484; p50 404–406 | 437–500; p50 406–409 |

In the chosen row p50 fell from 79–112 to 60–77 ms, and node CPU by 7%. The goal of 100 ms for 5 minutes was not shown.

**The price** is paid on a machine that is crowded only in bursts. With 8 nodes on 4 cores, p99 during a repair was 12 and 17 ms against
5.6, and 2.9 against 1.4 when calm. Ignoring waits under 250 µs, not 50, did not cure that. On 8 full cores p50 rose from
21–28 to 27–39 ms, while p99 fell from 61–83 to 45–66.

## Wrong guesses

- **That an eighth fewer datagrams is an eighth less CPU.** A check and its answer are the cheapest messages that there are.
- **That a quarter of the machine shows the whole.** 25 nodes on 8 cores had p99 22–40 ms at the load that gave 100 nodes on 32
  cores 156–204. A spacing of 4 ms saved a third of the CPU there, and none here.
- **That a handover test failed because of the new polls.** The old code failed it too, in 3 of 12 seeds, and seconds before the handover.
  A wallet never asked members to wait for its unsaved change, since it looked for the coin in a pool that had just forgotten
  it. The write was refused and repeated, for up to 8 more round trips. All 12 seeds now pass.
