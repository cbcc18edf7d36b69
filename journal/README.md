# Journal

One file for each key design decision: the problem, the options with their numbers, the wrong guesses, and the choice.
The [manual](../README.md#manual) describes today's product, and figures here are those of their day. Prototypes that lost
are under [`experiments/`](../experiments).

| Subject | Files |
|---|---|
| The goal | [The main job, its target and its baseline](main-job.md), [prior art](prior-art.md) |
| A payment | [What "final" means](finality.md), [four and a half round trips](finality-path.md), [three](no-votes.md), [ids and lookups](ids-and-lookups.md), [note version 2](note-version-2.md), [naming an input's source](naming-the-source.md), [making conflicts meet](conflicts.md), [what it sends](fewer-datagrams.md) |
| Wallets | [Intents](intents.md), [ready coins](ready-coins.md), [an order's fate](orders.md), [receiving](receiving.md), [payouts](payouts.md), [stalled cells](stalled-cells.md), [unread pages](unread-pages.md), [guards](guards.md), [what they leave behind](leftovers.md), [the client](client.md), [the handle](the-handle.md), [the shop's API](shop-api.md), [invoices](invoices.md) |
| Membership | [Roster facts](facts.md), [eviction and old disks](eviction.md), [quick eviction](quick-eviction.md), [the draw](draw.md), [reachability](reachability.md), [machines](machines.md), [the ticket price](ticket-price.md), [old networks](old-networks.md), [finding the network](finding.md) |
| Handover | [The rule](handover.md), [many cells](handover-cells.md), [copying](copying.md), [long cells](long-cells.md), [standbys](standbys.md), [the tail](the-tail.md), [another disk](another-disk.md) |
| Foundations | [The transport](transport.md), [the store](store.md), [overload and floods](overload.md), [folders](folders.md), [a spend's CPU](cpu.md), [a turn](a-turn.md), [a shared disk](a-shared-disk.md), [upkeep](upkeep.md), [full links](congestion.md), [one way to call](one-way-to-call.md) |
| Checking | [The simulator](simulator.md), [attacking marks](attacking-marks.md), [an exact oracle](exact-oracle.md), [checking wallets](user-checks.md), [40,000 nodes in one process](scale.md), [the lab](lab.md), [real wallets](real-wallets.md), [the full size](full-size.md), [walking the graph](walking-the-graph.md) |
