# One provider must not stop a seventh of the groups

**Problem.** With a fifth of the nodes gone at once, 14% of the addresses have a group with 3 dead. They freeze for good if the disks are gone too.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who says whose an address is? | A table that founders publish. Each node decides only for itself, so it need not be agreed | An operator's secret, as for machines: strangers share providers. A table in the program or in genesis: it ages. Prefixes alone: 14% still stall if each machine has its own |
| Its format | MaxMind DB, in which ASN databases are published, and which needs no parsing at start | CSV |
| How is it held? | In memory, read at start | Mapped and shared by a machine's nodes: copying a new file over it would crash them all |
| Who goes? | The machines' ranking, with another test of who would be lost together | A second rule |
| A private address | Has no provider unless the table lists it | By prefix: a private network's subnets say nothing |
| The pace of its evictions | Each juror takes the silent share from its first census of 32 | A queue, which needs news of far evictions. The machines' rule alone, in which every group with two dead would skip the queue |

## The model

`cargo run --release --bin providers -- 0 20` in [`experiments/machines`](../experiments/machines) settles 40,000 seats on 1,000 machines with the product's own code, and replaces a tenth of them ten times.
No fleet flapped between the two rules. Each row is one fleet, which loses its first provider. The last three columns are percent of the addresses that stall.

| Providers, % | Unlisted | Aside | Alone | With 100 s of silent exits at 3% an hour | With 1% silent liars |
|---|---|---|---|---|---|
| 20 | All | 0.6% | 14.2 | 14.3 | 15.7 |
| 20 | 10% | 4.7% | 3.5 | 3.6 | 5.1 |
| 20 | 1% | 5.7% | 0.45 | 0.59 | 2.1 |
| 20 | None | 5.9% | 0 | 0.14 | 1.7 |
| 10 | None | 1.5% | 0 | 0.07 | 0.7 |
| 15, 10, 7, 5, 4, 3 | None | 4.8% | 0 | 0.11 | 1.3 |
| 32, 10, 3, 3, 3, 2 | None | 17% | 0 | 0.21 | 2.6 |
| 40, 25, 3 | None | 40% | 0 | 0.27 | 3.1 |

## Real nodes

`trace calm --rate 15 --seconds 300 --wallets 600 --seed 3`, with a `leave` of 16 `machines` at 40 s, went to `run --nodes 320 --machines 80 --rtt-ms 80 --provider --audit`.
Each is one run of a debug build, on 6 cores of a busy VM.

| Run | Groups with 3 faults | From the loss on | Replication back after |
|---|---|---|---|
| No `--provider` | 23 | 418 payments waited after 2 minutes, when it was stopped | |
| With it | 0 | p99 420 ms, and 698 at most | 213 s |
| And 4 liars, in pairs, with 4 joins and 4 departures | 9 | p99 129 s. 57 payments waited over 5 s at those groups, and 12 elsewhere, which were not traced | 261 s |

The last two had no violation, exact balances and a sound audit. In the third, stalled groups reopened only when the lab had the liars work again.

## What a capture costs

`thistle-lab odds --faults 2 --trials 101 --nodes N` gives the tickets for a patient attacker that can force out 10. Two hostile seats at a provider can at best make all its honest nodes around them stand aside,
which leaves a network without that provider. So these are bounds, and no attack was played. The medians move in steps.

| Honest members | Stands for | Tickets |
|---|---|---|
| 40,000 | No rule | 178 |
| 37,600 | 6% aside, as if at random | 167 |
| 32,000 | A provider of 20% is emptied | 125 |
| 30,000; 23,200 | Two, with 25%; with 42% | 113; 112 |

## Left

- Genesis cannot spread providers, since the table is not agreed. Founders that crowd one stand aside in the first seconds.
- A node forgets at a restart which neighbours have just moved.
- A node that stands aside on its operator's word alone is left out of `node members`.
