# Overload and floods

Two aims: offered twice what it can take, a network keeps 90% of its best rate; and a flood at one cell leaves payments
elsewhere alone. Unless it says otherwise, a figure is one run on an 8-core VM, without link-time optimisation. Those
machines' speed wandered by up to a factor of two, even within a run.

## The problem

The first release bounded every queue, and each member dropped its own choice of requests. Its clients queued 256 writes
for each group, which had raised `saturate --nodes 7 --offer 2 --backlog 32768` from 35% to 61–72%. That hid the worst.
Counting messages by kind, on 4 shared cores, showed three separate failures:

| Load | What happened |
|---|---|
| 128 independent clients, with 65,536 writes between them | About 50 spends a second, where 3,600 were possible, until the clients gave up. Each member had filled its 8,192 places with different writes, so none got 5 votes, and the group sent 140,000 reminders a second. |
| `trace surge` | Payers' writes and recipients' settles shared one window. The settles, held for their parents, kept those very parents out. Then they timed out and were done again. |
| Junk spends at one cell | Each made 7 members ask another group, with a member's priority. So the flood spread to every node. |

## Making members choose alike

Only the last was built.

| Option | Why not |
|---|---|
| A longer first-come queue | Members have room at different moments, so at its end they still admit different requests. |
| A vote pulls its write ahead at the other members | Notes and slots have no votes. A client could also take 7 shares by asking one member first. |
| Admit by a hash of the request, above a moving threshold | Starves the same requests for as long as the overload lasts, unless members share a clock to rotate it. |
| **Each request says how long it has waited** | Costs 4 bytes and a new wire version. All members see the same order, and nothing starves. |

An age can be a lie, so fairness between subnets comes first, and age only breaks ties. `Busy` does not say when to
return: seven members would name seven times, and a request must come back to all of them together. So the pause depends
only on when it was sent and how often it was refused.

In the client, the fixed queue of 256 became "go when 5 members have room", which follows the windows as they shrink. A
backlog of payments waits before its first step, where waiting costs nothing, and payers' writes left the settles' window.

## Wrong guesses

- **A first window of 32, with slow start,** was meant to soften a crowd's first burst. It cost a busy payer up to 8 round
  trips on an idle network, and three tests caught it. The window starts at 128 as before.
- **Windows grew only when full at a reply.** Replies come in batches, so only the first of each saw that. Windows stayed
  small, turns were five times as many, and the share was 58–77%. Now half full is enough.
- **Rationing junk seemed pointless,** since valid self-payments are free and cause as many parent checks. But they wait for
  their answers, and junk does not. With fair queueing alone, p99 elsewhere under junk was 206 ms against 9 when calm (100
  nodes on 16 cores), and the old code had 72.
- **Watches counted as finishing work.** With 200 clients, wallets that waited to pay renewed their watches every 3 s. That
  was 22,000 requests a second, nearly no payment got through for 45 s, and so they went on waiting. Hence the rule that a
  wallet does nothing speculative while nodes are busy.
- **Answering a `Commit` for a saved spend without checking it** saves five signatures. It was taken out again: a false
  certificate is to be refused whatever the record says.
- Making a refused request compete by age for its place in a shrunken window cut refusals by only a sixth in the simulated
  group. It stayed, since it bounds what a client has at a busy node.

## Found under long overload

- **Saturated neighbours fell off each other's logs.** A page of 512 entries for each round trip is less than they write.
  After a minute they compared whole cells, and throughput halved. A reader that is far behind now gets 2,048.
- **A burn was lost.** A surge on 25 nodes, with a junk flood, 20 double spends and in turn a kill, a pause, a partition, a
  wipe and a rollback, left a key unburnt in 4 of 8 runs of one seed. The first guess was the wipe, but without wipe and
  rollback it was 4 of 4 (most of these runs waited 40 s, not 60). A node that is cut off under load fills its 2,048 kept
  places with honest writes, and then forgets the half. With room reserved for subnets that hold little, 0 of 6 failed
  without the disk faults, and **1 of 6 with them**. In that one, the only two members that could have heard the half were
  wiped and rolled back, 1.2 and 2.7 s after healing.

## Results

At `a0c0597`, against `a099717`.

**Floods.** `trace flood --rate 200 --seconds 30 | run - --nodes 100 --threads 4`, release builds on a quiet 32-core
machine, alternately, three runs each. p99 in ms; between floods it was 11–13 before and 12–16 after. Only about 25
payments a flood touch the aimed cell.

| Flood | Aimed cell | Sharing a node | Elsewhere |
|---|---|---|---|
| Junk spends | 18–30 → 16–25 | 87–112 → 12–15 | 17 → 12–16 |
| Reads | 10–15 → 13–15 | 12–13 → 11–13 | 10–15 → 11–13 |
| Notes | 32–72 → 23–30 | 77–105 → 25–35 | 31–60 → 22–26 |
| Self-payments, which the old flooder sent at a seventh of the rate | 13–16 → 18–25 | 13–22 → 21–25 | 10–12 → 16–22 |

Every payment due in a flood was final within 9 ms of its end, and the largest node took 33 MiB. The two floods that write
still raise p99 elsewhere by up to double. All nodes share one disk here, which is the likely cause, but that was not tested.

**Surge.** `trace surge --rate 800 --seconds 20 | run - --nodes 25 --threads 2` on 4 cores ended after 121 s before, and
after 34 and 48 s since, each on a different VM.

**Real payments from 200 clients,** with 12 nodes on 2 cores of their own. Offered 800 a second, about their limit, two VMs
finished 690 and 660 a second over the whole run. Offered 1,500 and 1,600, they finished 990 and 850: payers that wait share
transactions. Settles lag until the load ends, probably because a busy shop has only one subnet's share.

**`saturate --nodes 7 --seconds 20 --offer 2` still misses 90%.**

| Clients | Share of the best | Share of the control |
|---|---|---|
| 2, with `--backlog 32768` | 0.84, 0.79, 0.69, 0.50 | 0.94, 0.73, 0.86, 0.81 |
| 128 | 0.78, 0.76, 1.09 | 0.87, 0.88, 0.73 |

Nothing is done twice any more: with few clients 1% of requests are repeats, and a spend takes as many messages as at the
best rate. But it takes more CPU. Behind a backlog its parent has left the nodes' caches, and the store has grown. The
control has both of those costs and no overload, and in 5 of 7 runs it too was slower than the best.
The rest may be the generator, which shares the 8 cores and is busier when open-loop. [Later work](cpu.md#twice-the-load) added a cache
of parents, and found another cause.
