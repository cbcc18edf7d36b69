# What a change of the roster costs a far node

**Problem.** At the full size membership sent 340 messages for each payment, and 226 were polls and their answers. Nobody knew why, so nodes now
[count their causes](../docs/membership.md#counters). On 4,000 real nodes, 482 departures drew 12.6 million polls. Over 80% were about far facts that no request waited for,
and four in five of those were repeats. Running nodes left 303 times: 290 evicted, 11 standing aside and 2 retiring. Jurors' grounds were nearly all [equivocation](bans.md).

## Causes

A fact that is pending at one far node is pending at nearly all, since they share a roster and get the same certificate. Each then:

1. asked its own group, which lacked the fact just as it did;
2. repeated that after 1, 3 and 7 s to four groups, among them a stranger's for each fact, and the fact's jury. So the whole fleet turned to 7 nodes.

And far too many facts were pending:

- A burst put each tree off by a time that the fact's hash picked, so neighbours' facts swapped places.
- A bulletin named the relay's surroundings of up to 10 s later, so two facts in one scope both misfitted.
- A fact that had come by bulletin or rumour could never come to fit, and its certificate was then ignored and not relayed.
- A certificate that was 300 ms late counted as a waiting request: an inquiry at 7 nodes, and then polls at the jury every 100 ms. So slowness made load.

We suspect that such crowds silenced jurors at the full size, and so caused some of its 1,061 unexplained departures. On 4,000 nodes they did not: only 14 endorsements were for a quick silence.

## Changes

No message has changed, so they work at level 1 and beside 0.6.0.

| Change | |
|---|---|
| Order | Position picks a tree's delay. A bulletin names the surroundings that the jury signed. A pending fact keeps those, and goes in when they come true |
| Upstream | A far poll waits 0.3 to 0.9 s, and asks 4 members of one fixed group in the node's leaf. That group asks one in a prefix 32 times as large, and the top asks the jury |
| Rate | Those polls get 2 messages a second. Beyond that they wait, and share messages |
| Late certificates | Only the relay is asked, and nothing counts as urgent |
| Quiet | The bare copy of a fact and bulletins wake nobody |

The proofs are the same. A bulletin's word is now what a certificate proved to an honest relay, and a fact that fits later is one that the network delayed.

## Figures

`thistle-lab scale --nodes 1024 --burst 10 --seconds 50 --payments 300 --blinks 130 --seed 1` evicts about 89 nodes in 50 s, and they return. Messages for each node, one run each.
No run had a violation. Any change reshuffles such a run, so differences of a factor of two between the lower rows are noise.

| Build | Polls and answers | Inquiries | All of membership | p99, ms |
|---|---|---|---|---|
| Before | 280 | 93 | 1,229 | 393 |
| Order alone | 35 | 47 | 934 | 380 |
| Upstream alone, as first built | 63 | 68 | 999 | 440 |
| Both, as first built | 33 | 38 | 919 | 430 |
| Today | 57 | 81 | 939 | 448 |

Work takes no time there, so the run shows neither a crowd at a jury nor the last three changes. Tests in `far_facts.rs` count those. The same run on 4,096 nodes did not end within 20 minutes of CPU.

`thistle-lab outage --nodes 1024 --machines 16 --absent-s 90 --after-s 40 --seed 1` loses 64 nodes. Datagrams of polls for each node fell from 80 to 23 (8 as first built), and the p99 was 427 and 411 ms.
With `--machines 32 --absent-s 3`, 32 nodes restart together. Nobody is evicted, so that makes no fact, and costs 2 datagrams of juries for each node both before and after.

## What lost

[The patch](../experiments/far-facts) has the first three.

| Option | Why |
|---|---|
| A polled group for each fact | Ten pending facts took up to 80 messages a round, which no rate could allow |
| Waiting two ticks in a burst, for the missing bulletin | With that and the rate, a far node lacked 43 of 113 facts after 26 s, where the test allows 11 |
| Waiting before a routine rumour is confirmed | No gain: 862 messages without it, and 919 with it |
| Sending no bare copy | On paper, a node whose relay is dead then pays 30 messages for a rumour, so it loses once 3% are down |

## The floor

In a calm a far node needs one message for each fact, and gets two, of which one wakes it. In a burst it needs three for each period, whatever the number of facts.
Today's run made about 160 facts, and spreading them took 610 messages for each node, or 3.8 for each fact, against 5.6 before.

What is left is mostly bulletins. Each fact has its own relays, so a node hears from its whole leaf every 10 s, and at 3 facts a second it gets the certificates as well. Five fixed relays for each leaf would make that
a tenth, or five times as quick. Releases must agree on relays, so it needs a level. Next are rumours, whose confirmation names no surroundings and so always takes a poll.

## Stamps

They were left alone. Stamping the whole circle at once saves 7 to 9% of a sparse node's CPU, but the usual unseen rollback grows from 0.25 s to 1.75. On paper, a fixed grid of 232 ms on which a stamp may go
125 ms early spares most timers, and keeps the 2 s. It costs 8% more stamps, and the first juror would hear of a write after up to 357 ms, where `slow-stamps` guards 250. It was not built.
