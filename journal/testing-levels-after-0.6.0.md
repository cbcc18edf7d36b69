# Testing level 2

An independent tester (a model) tried the first real switch, on real processes over loopback. The machine was busy, so no times were judged.

## What broke

| Find | State |
|---|---|
| [Three wrong clocks among the nodes renewed a daily limit](bugs/wrong-clocks-of-nodes-renew-a-limit.md). Release 0.6.0 did not have this. | Fixed |
| [A join of 0.6.0 gets no seat at level 2, and gives wrong advice](bugs/outdated-join-gives-wrong-advice.md). | Advice fixed from 0.7.0 on |
| [A join could pick a key whose tombstone lay in a stalled cell](bugs/forgotten-retired-seat-returns.md). | Fixed |

## What held

These runs recorded every command and request of holders, savers, shops and audits, and the rules in `checks/user` found no violation.

| Run | Payments | Faults |
|---|---|---|
| `upgrade-0.6.0`. Its load begins after the nodes' upgrade. | 2,029 | 22 |
| 10 nodes upgrade one by one under load. Meanwhile nodes are killed and wiped, 3 go back, one joins and one retires. Two are killed at the switch. Wallets of this release. | 1,243 | 74 |
| The same with wallets, servers and audits of 0.6.0, but with no join after the switch | 1,268 | 66 |
| The network is cut in halves as soon as one node has logged its switch. Both halves had switched when the cut ended. | 537 | 30 |
| One node is cut off through the switch, and restarts before it is back | 637 | 20 |
| Two of the lab's liars, kills and a partition around the switch | 379 | 21 |
| The second run again, after the last fix | 1,685 | 62 |

Also by hand:
- A daily limit held with the server's date ahead or behind, beside two nodes with wrong dates and two dead ones, and through an outage at the restart. It was free after 25 hours, and not after 23.
  In an outage, a request over the limit waits 15 s for its refusal.
- A server of this release, with no UDP, paid through gateways of 0.6.0 and went by its own date. A server of 0.6.0 paid through those of a network at level 2.
- A node that listens on `0.0.0.0` joined at level 2. A retirement waited in a stall, and ended after it.

## Read, and not tried

- Two liars cannot make a proof, since it needs 3 keys of one group. A word names its network and level, so it is of no use in another.
- A proof may name a group from a node's last 128 changes. So the keys of 3 former members of one such group could force a switch, as they could already vouch for a fact. The threat model counts them as liars.
- Lies about levels, and a district that has lost its old facts, were not tried on real processes. Simulated tests have both.

## The changed tests

- The tests of the wait for a fleet of 0.4.0 went with their mechanism, as did the one of a node that ignores other versions. The tests that open stores of 0.1.0 to 0.5.0 pass.
- Four tests of split switches are stricter: 10 s, where they allowed 180 to 300. One lost its check that just 2 had switched, which cannot hold now that the proof spreads during the set-up.
- The test of two liars now also shows short, repeated, foreign and forged proofs.
- `a_retired_seat_stays_out_although_all_who_knew_of_it_crash_unheard` would pass with no tombstone laid, as its author says. The test after it has a control, and so is the real one.
- The test of a request under a future date moved to a real server, and is as strict. No test had a real server's limit free up again. One now does.
