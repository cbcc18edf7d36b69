# Where the time goes in 0.7.0

**At 40,000 nodes the usual payment takes 1.2 times its limit, and the slowest 1% take 3 times it when calm, 11 after a loss and 620 in a burst. They wait in wallets, and hardly at nodes.**

This reads [the report](../experiments/full-size/full-0.7.0.json) of [the one run](full-size-of-0.7.0.md) again. Nothing was run for the table.

## The limit

A payment is three exchanges in a row, and each needs a sync before its answer. Three round trips of 80 ms and three syncs of 3 ms make **249 ms.**
Processors set no lower rate. The least protocol takes a computed 10 ms of node CPU, or 60 of the 1,280 cores at 6,000 a second.

## The table

Times are in ms. A step has its p50; its p99; its mean in the slowest 1% of payments; and the share of those that lost most in it.

| | Limit | Calm, 6,000 a second | 500 nodes lost | Burst, 12,000 a second |
|---|---|---|---|---|
| **Until final:** p50; p99; p99.9 | 249 | 303; 763; 2,138 | 326; 2,800; 140,925 | 505; 154,508; 174,528 |
| Until the payer's thread takes the order | 0 | 1; 72; 380; **37%** | 1; 92; 91; 0% | 3; 194; 310; 0% |
| Until its intent is decided | 83 | 99; 252; 387; **36%** | 105; 793; 29,456; **70%** | 133; 144,078; 165,838; **100%** |
| Until its spends are saved | 83 | 95; 212; 213; 12% | 99; 360; 1,446; 1% | 121; 575; 308; 0% |
| Until the recipient has the settle | 83 | 104; 258; 298; 15% | 113; 945; 1,442; 29% | 209; 1,902; 309; 0% |
| **A node's time,** %: computing; in the kernel | | 0.48; 0.43 | 0.57; 0.48 | 0.32; 0.27 |
| Waiting for a core; sending; committing | | 3.7; 0.11; 3.4 | 4.8; 0.13; 4.9 | 2.4; 0.08; 2.2 |
| **The nodes' machines,** %: user; kernel; stolen | | 15; 25; 18 | 17; 27; 17 | 10; 18; 12 |
| Idle with a disk request open; idle | | 7; 35 | 8; 30 | 4; 56 |
| Busy: the median; the 90th percentile; the busiest | | 55; 73; 92 | 61; 79; 93 | 38; 56; 83 |
| **A thread of wallets,** %: running; waiting for a core | | 28; 15 | 34; 21 | 17; 12 |
| The latest thread: the same, and the p99 of its lateness | | 29; 20; 2,255 | 39; 43; 1,536 | 39; 44; 1,956 |
| **For each payment offered:** `List`s; `Locate`s | | 24; 11 | 37; 25 | |

The burst's shares of time also cover the 195 s after its load, in which most machines idled. For the rest of its time a node sleeps until a message comes.

## Why the last were last

- **Calm: a slower machine.** One VM of wallets stood still for up to 2 s at a time. Without it the p99 was 678.
- **After the loss and in the burst: waiting for others, on one thread.** That VM's threads ran for only 39% of the time, and decided no intent for 140 to 175 s. Upkeep had passed the payments, and [it grows with the backlog](bugs/waiting-wallets-starve-their-payments.md).
  The top shop's own payments [waited behind its income](bugs/busy-shop-pays-late.md).
- **The lab added work.** A wallet goes offline, or gets its routes back, only when the leader has heard that its payment is final. The leader was up to 600,000 payments behind, so wallets stayed online for up to 100 s and not for a few.
  That fits the `List`s and `Locate`s, which were 12 and 4 in the ramp and grew with the leader's backlog. With their answers they came to 125 messages a payment. This is by reading, and was not run apart.

So the machines mostly waited, and what had to change was the order of a wallet's work.

## What had not been traced

| Figure | Cause | Evidence |
|---|---|---|
| Waits of up to 482 s "within the premise", in [the rehearsal](rehearsal.md) | They waited for stalled cells, by ways that the lab did not follow: two homes of the payer's or the recipient's log, or change that an earlier payment had tied up | The ten longest of the loss and the burst began up to 165 s apart. Six ended between 629 and 636 s, when the liars had just been told to work again, and the longest stall ended. The ten came from six wallets. Which way each took cannot be told, since the history was not kept |
| The stall of 201 s | Two lost members beside a liar, which is beyond the premise. The two lost VMs counted as a provider, which may have two in a group. One machine of 500 has one | Of the 11 such groups, 5 were left after the evictions. The stall ended 30 s after the load had been cut short, and the liars work again from the load's end |
| One running node evicted | A quick silence, on VMs that lost 17% of their time to their hosts | The jurors' ground. [A pause of 2.5 s is meant to be enough](quick-eviction.md), and the node returns by itself. The pause itself was not recorded |

Two runs on real processes showed those ways. Each lost a fifth of 70 or 150 nodes beside liars, so that 13 to 19% of the cells stalled. In the smaller, of 482 reports of a payment that was still waiting, 207 had a payer with two stalled homes,
and 251 more one whose funds were frozen. The other 24 had funds and a log, and were not followed to their recipients.

**A suspect that was wrongly cleared:** a reopened cell that stays listed beside others that are dead. In virtual time, on 70 nodes with liars and 150 without, no node's list and no client's held such a cell 10 s after it had reopened.
But it [did stay listed where it shared a group with a dead one](bugs/half-reopened-cell-stays-listed.md), which explains the larger run's 18 coins that were called frozen.

**A ban can prolong a stall.** In the smaller run a liar was evicted just after the loss, and a dead node moved up. The group then had three dead members, whose juries could not evict them without the liar. That is beyond the premise, and lasts until the ban ends.
