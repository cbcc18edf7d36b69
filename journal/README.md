# Journal

One file for each key design decision: the problem, the options with their numbers, the wrong guesses, and the choice.
The [manual](../README.md#manual) describes today's product, and figures here are those of their day. Prototypes that lost
are under [`experiments/`](../experiments).

| Subject | Files |
|---|---|
| The goal | [The main job, its target and its baseline](main-job.md), [prior art](prior-art.md) |
| A payment | [What "final" means](finality.md), [four and a half round trips](finality-path.md), [naming an input's source](naming-the-source.md), [making conflicts meet](conflicts.md), [what it sends](fewer-datagrams.md) |
| Wallets | [Intents](intents.md), [ready coins](ready-coins.md), [the client](client.md), [the shop's API](shop-api.md) |
| Membership | [Roster facts](facts.md), [eviction and old disks](eviction.md), [the draw](draw.md) |
| Handover | [The rule](handover.md), [many cells](handover-cells.md), [copying](copying.md), [long cells](long-cells.md), [the tail](the-tail.md) |
| Foundations | [The transport](transport.md), [the store](store.md), [overload and floods](overload.md), [a spend's CPU](cpu.md), [full links](congestion.md) |
| Checking | [The simulator](simulator.md), [40,000 nodes in one process](scale.md), [the lab](lab.md), [the full size](full-size.md), [walking the graph](walking-the-graph.md) |
