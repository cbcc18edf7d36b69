# Seats that outlive their machines

## The problem

A ticket is destroyed, and every new machine bought one. At 40,000 nodes and 3% churn an hour that is 10.5 million a year, so the default supply [lasted 33 days](ticket-price.md).
The protocol already let an evicted key return for free on an empty disk. Only the commands threw keys away.

## Where a seat's state lies

`join` must run on the new machine, since it tests the address. So an operator with many machines has many copies of its keyring, and some are old.

| Option | Outcome |
|---|---|
| A flag in the keyring, "in use" or "idle" | A backup, or a second copy, hands out a seat that is in use. A dead machine never clears its flag. |
| The roster alone: idle if not live | A node that stands aside is not live, and nor is one between its `join` and its first start. Two joins side by side both see "idle". |
| Keys derived from the wallet's seed | No backup needed, but a retired key could never be destroyed, and old keys can mislead wallets. |
| **Files that never change, and a slot of the node key for the tenancy** | Chosen. Copies merge by `cp`, and the slot's generations decide a race. It costs one slot for each seat, and a new request, `SeatAt`: `HasSeat` asks far nodes, which forget old seats. |

The tenancy holds the seat's stage when it was taken. Until the roster shows a later one, or [the node records its start](testing-seats.md), the new node has yet to start, and the seat is not idle. Without that, a script that
runs `join` ten times and moves each directory away before it starts any would give all ten the same seat.

## Dead, or only paused

No observer can tell a dead node from one that is paused or cut off: both are silent, and both are evicted. So some rule must either buy a ticket for a dead node, or take a living node's seat.

| Option | Outcome |
|---|---|
| Reuse only after `leave`, or on the operator's word | Safe, but silent exits are the churn that the target assumes, and each would burn a ticket by default. |
| Wait until it has been silent for a day | A fleet then needs 72% more seats at 3% an hour, and the sleeper may still wake. |
| Take the seat, and have the old node read the tenancy and destroy itself | A stalled cell may need exactly that old disk, so this could freeze money. |
| **Take it unless there is a sign of the node, and let the rule for copies stop one of the two** | Chosen. That rule already prefers the disk that a cell may need. The signs are an answer at the seat's address, and its directory on this machine. |

So two processes can hold one key, and only one runs on. What an operator can lose is a node that it thought it had, and that node exits with a message.

## Measured

Once, with 12 real processes on one 32-core VM under a load of about 30. Release 0.4.0 founded 9 seats, bought one, and was killed in two more joins. After the upgrade those two were finished, and all were kept.
Then 18 nodes were replaced, each seat at least once, by `leave` and by a kill with the loss of the directory in turn. Each successor had a new address. The audit found the same 3 tickets as before, and all 18 payments arrived.

| From the order to go | Until `join` has the seat | Then until the successor is a sealed member |
|---|---|---|
| `leave` | 4.9 to 5.6 s | 2.4 to 6.6 s |
| Killed | 9.3 to 12.4 s | 2.1 to 7.7 s |

Again at `ff6df764`, with 33 nodes of three operators on 4 shared cores. One node at a time, or 3% of the fleet, was replaced 72 times: three days of churn at 3% an hour. Half left, and half were killed and lost their directory.
Every successor took a kept seat at a new address. The audit found the same 3 tickets as before, and all 72 payments arrived. Their recipient had been offline throughout, and needed a current network file.

`thistle-lab sim --heirs --seeds 1000..1500` passed 535 seats to empty disks, with no violation.

## Left out

The keyring has no passphrase, as `node.key` has none. `retire`, `keep` and `seats` therefore need no wallet to be opened.
A node that has left keeps its key, because it cannot always see the keyring, and might hold the last copy.

## Not known

How many operators keep their keys. `genesis` assumes that 1 departure in 100 does not, and shows the figure for all of them beside it.
