# A shrunken fleet waited twice for a crowd to go

**Found by** the simulator: seed 7011422 at 36e0724f, check `stuck`. It has been shown only on the virtual network, with `f = 1`.

**How it shows.** Losses and retirements leave a fleet of 5 or 6 members, and one machine has too many of the nodes to be spread. Its nodes that stand aside should then come in.
Some are still out after 10 minutes. Every cell is sealed meanwhile, and the machine crowds its groups either way.

**Cause.** A node [remembers its machine's size](../machines.md#rushes) from when it gave way, and forgets that once the crowd has not shrunk for 300 s. Each node has its own clock, which runs only while the memory keeps it out.
So the outsiders come in after 300 s. Members that still remember take that for a rush, give way, and wait 300 s more.

Of about 220 worlds that shrank from 25 nodes to 8, two took over 10 minutes: 618 and 664 s.

**Fix.** The memory and its clock are deleted. [The machine's board](../the-board.md) says for all its nodes whether it is spread, and a fleet of under 4 machines ends that at once.

**Test.** `so_is_another_such_fleet`, in `crates/node/tests/rushes.rs`.
