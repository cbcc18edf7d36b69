# A crowd that is already in stayed in

**Found by** the developer (a model) who [made outsiders queue](one-crash-brings-all-aside-nodes-in.md), and an independent tester (a model) of that change.

**How it shows.** A machine has more members than its share allows, and none of them remembers standing aside: they ran release 0.6.0, or have all restarted.
They stay, so the machine's loss stalls the groups that it crowds. There are two cases.

- A second large machine is in too.
- The nodes' network file names fewer than 5 members of other machines by address. A file that was written while the crowd was in mostly names the crowd.

**Cause.** In the roster, such a crowd looks like a fleet of one or two machines beside a stranger who has bought a few tickets. That fleet must not shrink, or the stranger would hold its groups.
Only the seeds tell the two apart, and only for one machine. Its nodes have the same roster, seeds and siblings in both worlds, so no rule over those can serve both.

## New nodes made such a crowd (fixed)

With 3 seeds in their file, 30 real nodes started at once beside 7 founders. 8 stayed in, and when their disks failed, 7 cells stalled.
An outsider that displaces a member takes the machine over its share for a moment. A node that had not yet given way then saw no reason to queue or to stay out.

These ran with 30 new nodes beside 7 founders and 4 seeds, in 8 virtual worlds. The code is in `experiments/crowds/late-lookers.patch`.

| Rule | Worlds that end crowded | Most in a group at any time | Verdict |
|---|---|---|---|
| As before | 3 | 7 | |
| Outsiders that may displace a member remember the machine's size | As before, in 4 other worlds | | Dropped |
| **A newcomer remembers its machine's size in its first roster** | 0 | 3 | Built. It sends nothing |
| A sibling that is outside shows that the machine is spread | 0 | 3 | Unsafe, since joiners are outside too. When 5 joined a machine of 20 beside 10 strangers, the fleet shrank from 35 to 14 |
| Siblings that stand aside tell the crowd their size | 0 | 7 | It needs a new message, and undoes a rush only afterwards |

The first guess was that the size had to be taken before the node had a seat. But it has one at its first look, and a version that only looked before that changed nothing.
None of the three moved a crowd that had restarted with 4 seeds. A newcomer that starts in the very moment of a displacement, or beside such a crowd, still comes in.

**Also tried.** [Rushes](../machines.md#rushes) has the other options. Spreading every machine where the founders' own are small would cost 7 founders and 4 × 100 most of their members.
The rule of the seeds now follows a renewed file, which helps if that is renewed before the crowd is in.

## The rest (fixed)

The proof above holds only for a node that remembers nothing. [The machine's board](../the-board.md) now remembers that it was spread, and has replaced the remembered sizes.
A crowd that an earlier release left has no such note, and goes on `thistle node spread on`.

**Tests.** In `crates/node/tests/rushes.rs`: `a_crowd_that_is_already_in_on_two_machines_stands_aside`, `a_crowd_whose_file_names_only_four_other_members_stands_aside` and `a_crowd_with_an_empty_board_goes_and_returns_on_its_operators_word`.
`nor_do_they_when_that_machine_grows` fails the unsafe rule.
