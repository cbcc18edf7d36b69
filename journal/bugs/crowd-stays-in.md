# A crowd that is already in can stay in

**Found by** the developer (a model) who [made outsiders queue](one-crash-brings-all-aside-nodes-in.md), and an independent tester (a model) of that change.

**How it shows.** A machine has more members than its share allows, and none of them remembers standing aside: they ran release 0.6.0, or have all restarted.
They stay, so the machine's loss stalls the groups that it crowds. There are two cases.

- A second large machine is in too.
- The nodes' network file names fewer than 5 members of other machines by address. A file that was written while the crowd was in mostly names the crowd.

New nodes can make such a crowd. With 3 seeds in their file, 30 real nodes started at once beside 7 founders. 8 stayed in, and when their disks failed, 7 cells stalled.
On the virtual network, with 4 seeds, 2 runs of 4 ended with 6 or 7 in a group. A file with names alone has no such seeds until the node renews it.
An outsider that displaces a member takes the machine over its share for a moment. A node that first looks then sees no reason to queue or to stay out.

**Cause.** In the roster, such a crowd looks like a fleet of one or two machines beside a stranger who has bought a few tickets. That fleet must not shrink, or the stranger would hold its groups.
Only the seeds tell the two apart, and only for one machine.

**What was tried.** [Rushes](../machines.md#rushes) has the options. Spreading every machine where the founders' own are small would cost 7 founders and 4 × 100 most of their members.

The rule went by the seeds of the node's start. It now follows a renewed file, which helps if that is renewed before the crowd is in.
Outsiders that may displace a member were made to remember the machine's size too. That changed none of the 4 runs, and was dropped.
Untried: to remember the size from the node's start, before it has a seat, or to take siblings that stand aside as a sign that the machine is spread.

**Way out.** `status` names the crowded groups. Move nodes to other machines. In the second case, restart the nodes with a file that names 5 members elsewhere.

**Tests.** The three tests that name this bug, in `crates/node/tests/rushes.rs`, are expected to fail.
