# The lab

## The problem

A lab that is kinder than the promises proves nothing, and one that is harsher reports faults that are its own.
Each choice below is about one of those two.

## Timing a burn or a repair

A quorum read passes with two copies missing, and it writes a burn back, which is the very work being timed. So
the probes ask each member singly, with the short read that changes nothing. For the same reason a cheat's client
goes away once its spend has reached an honest member.

That found a real bug on the first run of `storm`. Both halves of a conflict reached members whose cell was
unsealed, by a retirement during a partition. They held the writes for 2 s and dropped them, and the key read as
absent for ever. Members now keep a write while they are unsealed. A client that kept retrying would have hidden it.

## Which nodes to strike

The premise is "at most f in any group, in any honest node's eyes". Checking every roster is needless: taking a
faulty node out of a group lets in at most one other, and adding a sound node only pushes one out. So one roster,
with every faulty node in and every doubtful sound one out, bounds all those in between.

I guessed that five seconds after an eviction nobody would care about the old view. That was wrong. In the first
10-minute churn run the machine was starved (about 4 cores for 200 nodes, and I/O pressure of 85%), and one region
did not seal for over 20 s. The runner prefers groups that already have a fault, so it went on striking there. A view
that was still owed a hearing lost three members, the region stalled for good, and 67,000 payments were waiting when
I stopped the run. A seat now counts until its neighbours have sealed since it changed. The price is that a slow
network gets fewer faults, so the report lists every fault with the nodes that it really struck.

With 100 nodes the greedy choice reaches 23 victims, not the 28 that two sevenths would be.

Three churn runs gave a longest repair of 287, 289 and 290 s, and I had blamed the first on a starved machine. The history of a light one
(`trace churn --seed 700 --rate 50 --seconds 400`) showed the cause. Nodes leave every 40 s, each is evicted after 50, and the runner aims at groups that already have
a fault. So seven losses in a row overlapped in one region, and all their repairs ended together, 50 s after the last.

## The last look at a wallet

The second 10-minute churn run finished all 301,282 payments, and reported five shops short of money. The history
showed why: a shop's sync was merging tens of thousands of coins, and the lab closed it in mid-merge after a fixed 30 s.
I first made that a limit on time without progress, and took that back, since it only loosened the check. A sync now starts at
most 64 merges. That was [not enough at the full size](full-size.md#390-balances-were-short).

## An offline recipient

The plain reading takes the wallet offline and subtracts that time. But if a few of a busy shop's payments each ask
for some seconds offline, the shop is never online, and subtracting makes all its payments look instant. So a wallet
that is online for other payments only leaves that one note unclaimed. An idle one is really offline.

## A double spend

The wallet cannot be made to sign twice, and should not be. Giving each cheat a genesis coin was simplest, but a
genesis coin has no parents, and the hard case is a spend whose parents are across the partition. So the cheat pays
a key of its own through the real wallet, 2 s ahead, and signs that key twice.

## Ports

Probing for free ports races with every other run on the machine, and again at each restart. A run instead claims
one /16 of 127.0.0.0/8 by holding a socket in it, and gives each node an address of its own on one fixed port.

## Wallets on other machines

The first wallet threads read the trace and shared the score through a lock, which cannot span machines. Sending the
whole trace and genesis to each machine would have meant hundreds of megabytes, and deriving millions of keys on each.
The threads now take cues, sent 2 s ahead with the time at which to act, so a slow link adds nothing to a wait (except
to a payment that waits for another, whose cue cannot be sent ahead). Local runs use the same cues.

A remote clock is set once. Setting it again during a run could move a credit to before the write that caused it.
Operations are widened by the doubt instead.

## What the shared machine did to the figures

`nice` had no effect between terminals, because the kernel's autogroups give each session an equal share. Hundreds of
node processes in one session got the share of one compiler. Waits measured beside other work are upper bounds.

## What an outside checker needs

The second checker had to take transaction ids on trust, since a write listed only its inputs' keys and amounts. It
also refuses events that it does not know, so all additions are fields. A genesis coin carries its own Merkle path. One
event with the whole genesis would be a line of 250 MB at 3 million outputs. The paths make the history about 4.7 KB a
spend, and they share their upper levels, so it compresses to 0.9 KB. I checked the page's formulas with a throwaway
script that used only SHA-256, on 530 payments' and 5 tickets' writes.

It also asked how far a roster may lag. The true answer is without limit, so the page gives the rules that hold in
place of a bound, and `check` reports the lag that it saw.
