# One way to call a group

**Problem.** A payment could wait in six queues, under six congestion controls, and some fifteen timers each had a rule of
their own. Several of these had been built for votes, which are gone. Nobody could say which still earned their place.

**Method.** `cargo run -p thistle-sim --example calls -- SCENE [SEED]` plays 13 scenes in virtual time; its `--help` describes
them. Runs repeat exactly, but the overloaded ones are chaotic: another seed, or any change of code, moves `choke` by up to a
quarter. Each figure is seed 0 unless it says otherwise. A node there pays for a message when it arrives, so refusing is no
cheaper than serving, and `Busy` helps less than on real nodes. On real processes, only a small surge and flood were run, on a crowded
machine and with no baseline.

## What there was, and what each gained

Each was switched off alone, with `experiments/calls/switches-of-the-old-design.patch`. With all on, `surge` ended after 27 s,
`surge-crowd` after 71 s, `big-pile` after 391 s, and `choke` cost 9,227 datagrams a node.

| Mechanism | For | Without it | Now |
|---|---|---|---|
| Dispatch, in the wallet | Batching payments | Not tried | Stays |
| 128 places at the entrance | A backlog waits before its first step | `choke` 21,243, and no recovery | Stays, as a `Queue` |
| Their halving under strain | Full links | `choke` 20,820, and no recovery | Stays, as a `Window` |
| No start while 4 steps wait | Busy groups | `surge` 61 s | Stays |
| A gate for each group | Members work on the same requests | `surge` 27 s, `surge-crowd` 75 s | The only queue for requests |
| Two windows for each node and kind | Slow nodes; stalled cells | See the next three | Gone |
| ... halving on silence | Loss | `surge` 25 s | Gone |
| ... growing to 512 | Long paths | `surge` 25 s | Gone |
| ... halving on `Busy` | Crowds | `surge-crowd` 75 s, 68 resends a payment for 37 | The group's window does it |
| The client's strain | Full links | `choke` 23,652, and no recovery | Stays |
| ... its wary half minute | Draining | `choke` 14,247 | Stays |
| ... its 3 s timeouts | Resends | `choke` 10,280 | Stays |
| The budget for resends | A long partition | No change in these scenes | Stays: it is now the only bound there |
| No speculation while busy | Crowds | `surge-crowd` 77 s | Stays, but for noticing junk |
| No lookups for a busy group | Full links | `choke` 9,915 | Stays |
| The node's window for repeated checks | Piles of writes | `pile` over 600 s for 13; `choke` 47,463 | Stays, as a `Window` |
| ... a tenth may always run | A burn within a minute | `big-pile` 160 s | A ceiling that the window grows back to |
| ... one question while others wait | Full links | `big-pile` over 600 s | Stays |
| The node's strain | Full links | `big-pile` over 600 s | Stays |
| The node's own timer for checks | Resends | `choke` 13,361 | The shared `RoundTrip` |
| The node's intake and backlog | Fairness; floods | Not tried | Stay |

So most of the controls for full links are needed with or without votes. What could go was everything for single nodes.

## The design

`protocol/src/pace.rs` has one back-off, one round trip and one window, for clients, nodes and membership. The client has one
type of queue, for transactions and for groups. `links` only resends. A window grows back with time and not with answers,
so it needs no rule for work that never ends.

The same code with and without the change:

| Scene | Before | After |
|---|---|---|
| `calm`, `peak`: p99; messages | 249, 251 ms; 216, 225 | The same |
| `peak-spread`, `peak-loss`: p99 | 362, 646 ms | 363, 639 ms |
| `peak-loss`: messages | 227 | 236 |
| `backlog`, `crowd`: spends a second | 1,426; 821 | 1,607; 832 |
| `surge`: end; p50; p99 | 18.7; 3.4; 12.7 s | 17.6; 3.7; 8.4 s |
| `surge-crowd`: end; p50; p99; messages | 67; 35; 59 s; 440 | 67; 43; 57 s; 481 |
| `pile`, `big-pile` | 13, 434 s | 13, 437 s |
| `outage`: datagrams a node; worst p99 | 3,243; 6.2 s | 3,288; 7.3 s |
| `choke`, seeds 0 to 2: datagrams a node | 7,391; 9,368; 11,271 | 8,725; 8,732; 10,420 |

That is about even, and worse for the median of a crowd. The client lost 304 lines. The node gained 14, membership lost 19, and the
shared module has 184, with its tests.

## The wait for vouches

Under Peak's faults five honest members always answer, so no timer decides p99: it is 251 ms. With unequal delays the slowest of
those five does. Timers count only once messages are lost. The old wait was three times a mean that included the wait itself, so
late vouches drove it to its limit of 1.2 s. Now a tipped read that had to ask gives no sample. That asks sooner, which costs 2 more
checks a payment under loss, and gave a p99 of 531 ms on two versions of the code and 639 on a third, against 646.

`backlog` first made 54 spends a second. Tips left before their write had queued, so every write outlived its vouches and then sat out
that wait. Tips now leave with their write.

## Losers and wrong guesses

- **A group's window that halves only on `Busy`.** A node is in about seven groups, so it got seven windows' worth: `surge` took 39 s
  for 18. Hence the halving when a group is slow. At over 8, 16 or 32 under way that gave 19, 18 and 21 s.
- **Any slow request as a sign.** Those that had sat out an outage shut the window just as it ended: 14 s to recover, for 7.
- **Refused requests that return by a timer alone.** They came back in one burst, again and again. They must fit the window.
- **Counting waiting settles as held up:** `surge` 28 s. **Tips even while busy:** `surge-crowd` 96 s for 80.
- **Halving transactions whenever 3 nodes are busy** gave 69 s for 81, but one hot group would throttle all payments. `Busy` counts toward
  strain instead. Counting it after the quorum too let two slow members stop all tips: `backlog` 1,273 for 1,603.
- **No strain at the node,** with late checks as the only sign (`experiments/calls/without-node-strain.patch`). A first trial drained
  `big-pile` in 247 s. But on a link that is full enough no check passes at all: the built form never drained, and `choke` cost 13,851.
- **That a wallet should not suspect junk while nodes are busy.** Nodes ration it for that very junk, so it never noticed, and
  payments waited 3 to 6 s. Without the exception `surge-crowd` went from 73 to 67 s. The price is that wallets read first for a
  while after an overload: in `choke`, p99 is 450 ms for 280 in the next half minute.

## A crowd, again

`surge-crowd` sent 126 parent checks a payment, for two reads of 49. A settle often arrives seconds before its parent, the parent's group holds the check in silence, and the member
took that for loss. The rows are seeds 0 and 1, or 0 to 2, and seeds differ by a tenth. All but the last two are in `experiments/calls/switches-for-a-crowd.patch`.

| Change | Median wait, s | Messages |
|---|---|---|
| None | 45, 39, 43 | 511, 470, 515 |
| Three times the pause after `Busy` | 46, 39 | 537, 458 |
| No search for a route in the first 3 s | 46, 38 | 545, 451 |
| Resends only every 3 s while nodes are busy | 44, 40 | 513, 472 |
| A payer tips its own parents even then | 42, 34 | 497, 414 |
| An untipped check that may be held is never repeated | 37, 23, 27 | 451, 347, 420 |
| **Kept: it is not repeated until some member has answered** | 40, 30, 35 | 490, 396, 454 |
| **Kept too: a payer's tips,** on later code, which gave 43, 29, 39 without them | 36, 24, 31 | 449, 350, 417 |

Never repeating gains more. But a newcomer's checks are untipped too, and during a handover answers may name another group. A repeat mends that in a round trip, where this would take 3 s.
The tail under churn matters more than a crowd's. The price of the kept rule is that a check of which all 7 copies are lost waits 2 s.
All tips while busy had lost, but a payer's parents are saved already, so its tips are answered at once and spare 42 messages. `surge`, `backlog` and `choke` did not notice them.

## Still open

- The node's parent read is a second, small reader of quorums, without I/O or tasks. It shares the timers but not `Exchange`.
- Node and client each have their own `Strain`. Hearings and doubts still double their own pauses.
- A crowd of small hosts at twice the capacity takes 3.6 times the messages of one large host.
