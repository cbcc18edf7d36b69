# Keeping new money out of a hole

**Problem.** A view that loses 3 disks freezes for ever. By computation that happens about 190 times a year at 40,000 nodes if
every departure is silent. With 3 members of one group gone among 100 nodes, and known for two minutes, 0.2.0 reported 221 of 1,462 new
payments as paid that were never credited. After 90 s, 9,204 of 20,000 tokens were stuck, and the audit gave no verdict. A hole
spreads: every new key has a chance of falling in, and a stuck input takes the other inputs of its transaction with it.

**Why not reopen the cell.** 3 unheard members and 2 liars are a quorum, so no rule inside the group is safe. Sealing on 4 after a
delay lets 2 liars and a partition spend twice. A second record at the parent's group makes a 1-of-2 quorum. Reopening only for new coins
needs an epoch on every mark, and does nothing for ids or inboxes.

## How a wallet learns of it

Only the cell's members know. These options were argued, and only the last of each was built.

| From node to node | |
|---|---|
| Derive it from the roster | Three evictions do not show whether the cell sealed between them, or has reopened. |
| Members tell every node, and renew | 667 messages a second for each member at 40,000 nodes, for ever. |
| Copy the list from a neighbouring group | A stale copy cannot be told from a fresh one, so a cell never comes off. |
| Gather it up the prefix tree | About 84 polls a period for each node, also when nothing is stalled. |
| **A rumour says whom to ask, and the members answer** | Nothing is sent while all is well, nothing is signed, and taking a cell off is the same step. |

| From node to wallet | |
|---|---|
| Probe each new key's group | A round trip on every payment. |
| Put the list in zones | A command with saved routes looks nothing up. |
| **A digest in each request** | 5 bytes a request, and no message while all agree. The first Prepare brings the list. |

The first version counted words by the group id in the request, and only when an answer came. It failed to drop a reopened
cell. I blamed the change of group, and counted by membership instead, but the cause was a list that arrived just after the last answer.
A late list is now weighed against the last group that gave a quorum.

Nodes count members that name the *same* cell, but each member cuts its territory by the roster changes that it happened to see. In 1 of 106 random holes among 40 nodes, all seven
members were stalled at a position and no three had one name for it, so that part was never listed and would have swallowed money for good. Counting every cell that covers a
position would let a liar crowd the list with slivers of a true hole. So each member now writes its region in a standard form: by the present groups' cells, and within one,
split only on the bits that matter, from the top. It is rare: 160 further holes on the old code did not show it.

## What each rule gains

On the virtual network: 100 nodes, 6.2% of the space stalled, 100 wallets of one coin each, half of them online, and 1,500 orders, 700 with
an id. `experiments/holes/without-one-rule.patch` takes out one rule at a time.

| Wallet | Paid | Of those, never credited | Wallets with newly frozen coins |
|---|---|---|---|
| **All rules** | 1,426 | 0 | 0 |
| No steering | 1,383 | 160 | 57 |
| Steering, but not of the settle's key | 1,422 | 104 | 0 |
| No spare inbox: such orders are refused | 1,356 | 0 | 0 |

The third row first hung. A payment aimed at a hole counts as pending, and an order waited for that money. Any payer could have
caused it, and the scenario with all rules never would have.

## On real processes

`experiments/holes/scenario.py`: a devnet of 100, 20 served wallets and 80 that run one command at a time, 200 tokens each, on one
busy machine of 32 cores. Each devnet has other positions, so the hole's size varies. The last three runs had 34 wallets paying at once and a
time-out of 10 s; the script now has 100 and 5 s.

| Program | Stalled | Paid, of 1,500 | Never credited | Id unknown | Refused as frozen | Wrong balances | Tokens frozen |
|---|---|---|---|---|---|---|---|
| 0.2.0 | 0.8% | 1,454 | 16 | 46 timed out | | 19 | none shown |
| New | 0.8% | 1,481 | 0 | 16 | 3 | 0 | 600 |
| New | at most 12.5% | 1,331 | 0 | 82 | 87 | 0 | 3,600 |
| New | 2.0% | 1,491 | 0 | 9 | 0 | 0 | 200 |
| New | 2.3% | 1,447 | 0 | 17 | 36 | 0 | 1,200 |

0.2.0 took 147 s over its orders against 10, could not spend 3,180 tokens that it called spendable, and gave no audit. In each new run,
every frozen sum was one whole first grant, every spendable token was then spent, and the audit said `incomplete`
with no fault. What is left grows with the hole: a caller's id cannot move, and a wallet whose only coin is frozen waits for new
money. So a hole of much over an eighth of the space would take more than 15% of these orders.

Those runs did not count wallets with [unread places](unread-pages.md), which came later.

## Costs and judgements

- Before [the two flags](guards.md#stalls-that-have-ended), an idle sync asked 11 groups beside its coins', and used to ask 3. A place that was passed over can reopen empty, and only reading on finds the pages
  behind it. A second fixed place for each page would cost 2 reads, but two copies could then fill both and each miss the other's.
- A wallet whose first inbox is in a hole is never `complete`, since notes from before may lie there. It still receives, pays and refuses.
- A note that waits for a hole does not make a wallet incomplete, because anyone can make one for nothing.
- A stall is listed after 30 s, and a stall of everything never. Otherwise a restart would turn waits into refusals.
- `unverified_value` counts money from where it first passes through a hole. Counting what came out again would take the hole's word for it.

## The pace of the list

As of 0.5.0, a healthy network sends nothing for the list but one ping of a random member every 15 s, and then of a silent one's group: the nodes that fill a prefix watch only each other.
A node calls a cell of its own stalled after 30 s, or once 3 members have sent nothing for 35 s. One that has missed 3 members of another group for as long asks it, in case none is left to speak.
Silence is 8 unanswered questions over 2 s, or 16 s on a full link. A changed list goes to 6 random nodes and the next 3 in the roster, and to one more every 4 s while it is not empty.
The hearer tries one of its cells, and the rest only if that one holds.

**Full links** make cells look stalled everywhere. So a node sends at most 10 questions and 2 datagrams of rumours a second, and saves up 20 s of each.
A list whose cells have over 200 members therefore takes longer than 20 s to check. While its link is full, a node sends lists of over 32 cells at about 4 datagrams a second, except to clients that have none.

**Upgrades.** Releases up to 0.3.0 stored no list. A node that starts on such a store serves no client for 12 s, which grows with the fleet like the intervals above, and shows its cells as unsealed.
Meanwhile it asks 4 random groups a second, and calls any cell of its own stalled that has not sealed within 2 s. A cell whose members are upgraded later is listed until then.
