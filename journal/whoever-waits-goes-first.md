# Whoever waits goes first

**Problem.** Three collapses had one shape: a queue held back what somebody waited for, and nothing held back the work beside it. On 40,000 nodes, threads with 3,500 wallets on a starved machine [decided no intent for minutes](full-size-of-0.7.0.md).
A trial with a switch for each kind of work showed the gain, but each new kind would have needed its own.

**The roofline** of an overloaded thread is its own rate: only the excess should wait. On a tenth of a core that is 36 to 40 payments a second.

## The design

| Question | Answer | Where |
|---|---|---|
| What goes first once it has begun? | A *rank*, which a future and its requests carry. Upkeep keeps an eighth of the thread and the link, and joins a group's queue one by one | `client/src/rank.rs` |
| When may awaited work begin? | In one line, oldest first, a few in each turn | `client/src/line.rs` |
| When may upkeep? | At leisure, or four a second without any. A queue that the host cannot see says so with a `Backlog` | The same |

Most of the gain is from the last two. Work that has begun has timers and holds places, so it is too late to slow it much.

| Not taken | Why |
|---|---|
| A rank in the `Client` handle | A wallet's parts share one handle, and the log is one task whose rank changes |
| Tasks inherit their rank | A flush or a lookup that upkeep begins is then shared by a payment |
| No upkeep at all while behind | It would deadlock with whatever comes to need it, unless every caller were right |
| All upkeep begins when leisure comes | Thousands of wallets' chores would be the next overload. They begin one in a turn |

## A slow thread

In virtual time (`wallet/tests/wallet/shared_hosts.rs`, in its first form), each message costs the host 0.6 ms, and 50 payments a second are offered.

| Build | Final a second meanwhile; afterwards |
|---|---|
| The line, leisure, and pauses excused | 16.9; 28.0 |
| With a window for the thread | 24.9; 28.2 |

**A wrong guess** was that a few starts in each turn would pace a slow thread. An idle thread has many short turns, so 128 payments began before the first answers came. Their steps then took over a second each, and were repeated.
The window halves after two turns in a row that were 100 ms late, and doubles in half a second. One late turn may be a pause.

## Pauses

The link's guard used to narrow for a slow thread too, and then took 8 s for each doubling. Now a host notes how late it is for its own timers, which needs nothing of the driver and works in the simulator.
An answer is excused the two longest pauses since its request, one for each way. The sum of all pauses would blind a starved host to a narrow link.

The first form missed pauses once its timeouts had grown past them. We saw that only on making the test fail without the fix. So a host with many short calls under way wants a turn every 50 ms.

Slow nodes also halve the window of transactions. Now each two that end within 1.5 s earn it a place, which a narrow link's do not. From 5 to 7 s after a slow spell, a scripted host had 0.6 of its rate without that, and over 0.9 with it.

## Results

One thread with 3,500 lab wallets had a tenth of a core, with 24 nodes at 80 ms and stores in memory. The machine was shared, and **each row is one run.** "Before" is `36c316fd`. The later build lacks the 50 ms turn, and has the patch below.

| Offered a second | Build | Final a second meanwhile | The best 20 s | The last was final after, s |
|---|---|---|---|---|
| 150 for 20 s | Before | 10.8 | 37.7 | 122 |
| | After | 23.6 | 38.4 | 102 |
| 72 for 60 s | After | 30.6 | 38.4 | |
| The same, stopped for 1 s in 4, and then 15 | Before | 14.1 | About 32 | 249 |
| | After | 26.6 | About 42 | 185 |

In the third row, the 5 s after the backlog had cleared had a p50 of 268 ms and a p99 of 288, as when calm.

**The goal of 0.9 of the best rate is missed on real processes, at 0.8.** Against the mean while the backlog drained, it is 0.9. The lab opens each wallet and parses its cues when a payment is offered, on the same core,
which was about a tenth of the profile. And the best seconds come late, when more payments of one payer share a transaction.
In virtual time, at twice the capacity of 27.0, the thread finishes 29.3 a second and then 31.6. With pauses it finishes 28.9 in each second that it runs. Waits 10 s later are 279 ms, against 268.

## Many clients at full nodes

`saturate --nodes 7 --offer 2 --threads 512 --chains 1024 --backlog 12288`, with the nodes on one core and the clients on two. We counted sends by their cause.

Each stretch begins with 512 new hosts. Their first 2 s finish about half as much, with 4,000 timeouts a second. After that timeouts nearly vanish. The repeats that remain follow `Busy`, and are a fifth of all sends at the best rate too.

| Stretches | Clients | The share of the best rate | The whole run, s |
|---|---|---|---|
| 5 s | As they are | 0.86; 0.92 | 57; 61 |
| 5 s | [Repeats only within the group's window](../experiments/priority/repeats-within-the-window.patch) | 0.84; 0.96 | 81; 75 |
| 60 s, once | As they are | **0.92**, which meets the goal | |

The patch gained nothing, and the last requests of a backlog trickled for 10 s. It was in the product for a few commits. **Nothing is changed for this load.**
When all 512 begin 256 reads at once, as the run's check does, the nodes finish little for 4 to 10 s, and then recover. A smaller first window would mend that, and [costs a busy payer round trips](overload.md#wrong-guesses).

## A wallet's CPU

**It was not cut.** The profile of `peak` at 100 a second is flat. These are shares of the lab's whole process, of which wallets' threads were about three quarters.

| Part | % | |
|---|---|---|
| The allocator; copies of memory | 10; 6 | No caller has over 0.6 |
| The keys of change | 5 | Mostly the ladder's 16 coins. One inversion for all might save 2 |
| Checking signatures | 5 | Already in batches |
| Tolls | 2 | |

A payment costs the thread about 3 ms when turns are full, and 5 when they are short. We guessed that the porter, deputies and helpers made the difference. They do not: at 90 a second, a payment took 4.9 ms with them and 5.1 without.
`peak` itself was not measured on a quiet machine for any of this.
