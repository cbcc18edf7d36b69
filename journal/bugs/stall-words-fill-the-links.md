# Words about stalls kept a choked fleet's links full for good

**Found by** a developer (a model), by inference from [an undone fix](stall-listed-late.md), and shown on the simulator's 320 nodes. It has not been shown on real processes, since it takes hundreds of them.

**How it showed.** `thistle-lab outage --nodes 320 --machines 20 --absent-s 70 --choke-s 45`. 160 s after the links were freed, each node still offered about 370 datagrams a second to a link of 95, and no payment was final.

**Cause.** Full links make cells look stalled all over the fleet. Four things then kept them full:

- Each node asked the members of every listed or rumoured cell, 8 times each, and told every change of its list to 9 nodes.
- A member that had been given up [stayed silent](late-answers-keep-a-cell-listed.md) for the node, and any rumour about its cell listed that again on the old silence. So lists never stopped changing.
- One node's outdated list had every hearer ask about all of it.
- While lists differed, each request of a wallet drew two copies of one.

**Fix.** A node sends at most 10 questions and 2 datagrams of rumours a second, and saves up 20 s of each. It tries one cell of a rumour, and follows the rest only if that holds. Only silence since the doubt arose counts.
On a full link it waits 2 s for each answer, and paces long lists to clients that already have one.

**Tests.** `a_fleet_that_loses_most_messages_says_little_of_holes_and_forgets_them_afterwards`, in `crates/node/tests/node/holes.rs`, and the simulator's `so_does_one_that_was_choked_for_longer`.
Single runs with chokes of 120 s and 300 s also worked off their backlogs, about 4 and 6.5 minutes after the links were freed.

**Cost.** A list whose cells have over 200 members takes longer than 20 s to check. After 4 quick changes of a list, the next is told up to 4.5 s late. A node with a full link takes 16 s to give up a silent group, and not 2.

| Attempt | Outcome |
|---|---|
| Pace only questions and rumours | Lists for clients kept the links full. |
| Charge repeats, but never hold them back | One burst left a node minutes in debt, with a list that it could not check. |
| All but the rule on old silence | Lists flickered, and their rumours used up every node's questions. |

Hearings did not feed the storm: counted apart, they were at most 15 datagrams a second, and only while the roster changed. They still have no bound but their repeat of 2 s.
