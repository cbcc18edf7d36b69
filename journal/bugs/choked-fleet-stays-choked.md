# Repeats kept narrow links full after a choke

**Found by** an independent tester (a model) that recorded clients' requests, on real processes.

**How it showed.** 16 nodes had links of 1 Mbit/s with queues of a second, and 5 payments a second took a quarter of them. The links fell to 20 kbit/s for 90 s.
In the 180 s after they were restored, 15 payments became final and 1,345 waited. It did not end when new payments stopped. Nothing was lost.

**Cause.** Each repeat is answered in full, and nodes and wallets could each fill the links with theirs. A node polled every busy log each second, repeated a poll within 2 s, fetched the same
items from several neighbours, and offered up to 48 KiB of strays to whole groups at every tick. A wallet resent every waiting request every 3 s.
And a transaction's place lapsed after 3 s, so a wallet started more of them however slow the others were, each for a few orders.

**Fix.** While its link is full, a node polls and repeats every 6 s, waits 10 s for another neighbour's fetch, and offers 4 KiB of strays. A client whose answers are slow, and not merely lost,
is *clogged*. It resends every 11 s, and its transactions keep their places, so the orders that wait share a transaction. The tester's script now recovers in 101 s, and with a choke of 120 s in 70 and 71 s.

**Tried first.** With slower repeats at the nodes alone, or places that last without slower resends, the backlog still grew. Slower repeats at both ends, without lasting places, let it fall and then grow again.
Before the limit on strays, one real run in four did so too. That strays caused it is inferred from their share of the bytes on the virtual network, where the limit changes little.

**Test.** `a_fleet_on_narrow_links_with_deep_queues_recovers_from_a_choke`, in `lab/sim/tests/narrow.rs`. Without the fix, 1,327 payments wait after 3 minutes.

**Cost.** On a full link, a member copies what it has missed up to 10 s later, and gives many strays back more slowly. A clogged client may resend up to 14 s after the links have cleared,
and a transaction that is stuck holds up its next for up to a minute. Recovery is not quick: after a choke of 120 s, five virtual runs took from 70 s to a little over 3 minutes.
With 32 nodes on 256 kbit/s, a virtual run with most of the fix had 88 payments left after 3 minutes.

After a fault of several minutes this fix [did not suffice](fleet-never-clears-after-long-outage.md).
