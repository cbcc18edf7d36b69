# Eviction, return and old disks

**Problem.** Full replication is due within 3 minutes of an unannounced loss, and a group that loses 3
members stalls, so eviction must be quick. But a restart must not cause one, and in a partition each
side sees the other as dead.

An isolated loss has since been given [a quicker way out](quick-eviction.md). This is about all others.

## Silence

Silence is counted in the juror's own ticks, nine to a grace period. Comparing timestamps was rejected
on paper: after a pause or a clock jump every neighbour looks dead at once. Any authenticated message
counts as a sign of life, so an idle node sends under one message a second, and an overloaded one
that drops pings is not evicted for it.

That was too kind. A node that can send but not receive pings its neighbours for ever, and was never
evicted (`a_node_that_talks_but_hears_nothing_is_evicted_after_two_grace_periods` failed). Talk
without an answer to a ping now buys only one more grace period.

## Partitions

Needing 5 of 7 jurors is not enough: in a random even split, about one node in four has 5 jurors on
the other side. So a juror first pings 32 random members. With 60 nodes split evenly for 10 minutes
(`an_even_partition_evicts_nobody`):

| Share that must answer | Result |
|---|---|
| None | Evictions |
| Half | Evictions |
| Two thirds (chosen) | None in 4 seeds |

Three quarters was rejected on paper, because the premise allows 2 of 7 to be down, which leaves 71%.
With a quarter of 100 nodes dead, all of them were evicted within 90 s.

A minority under a third is evicted by the rest, evicts nobody itself, and returns on healing with its
life intact. That is wanted: to the majority it cannot be told from a loss.

## Old disks

A node's neighbours keep a stamp of its write counter. Only the author ever checks a stamp, so it is a
keyed hash and not a signature. Stamping all 7 jurors after every fsync would add 7 datagrams to each
write, so a busy node stamps one every 250 ms, in turn.

A restart waits for `2f` jurors, not `2f+1`. In a network of 7 with 2 down there are only 4 others, and
promises hold there. The cost is that a stamp must have reached 6 of the 7 to be sure of meeting an
honest one among any 4. Answers that come later still count, and end the life then.

Lowering that wait to 2 jurors failed no test at first, since the honest jurors answered as fast as the
liars. `a_restart_waits_for_four_jurors` was added.

## Back-off

Deriving the wait from the incarnation count needs no state, but would punish a node for ten restores
spread over years. So jurors count recent returns in memory, and forget them after half an hour. A
juror that restarts forgets too, but any 3 that remember are enough to hold a return back.
