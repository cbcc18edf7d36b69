# One crash brought all of a machine's aside nodes in, for good

**Found by** an independent tester (a model), with 30 nodes on one machine beside 7 founders.

**How it showed.** After one pause of 8 s the machine had 30 members and not 2. Its loss then froze cells.

**Cause.** Each aside node saw the same free place. The random pause before a join is about a second, so several asked before the first was seen.
They took the machine over the share up to which it is spread, and then the rest had no reason to stay out. A slower way led there too:
an outsider could displace a member at a share at which members no longer go.

**Fix.** Outsiders queue, a rush does not count towards the share, and one large machine among small ones is always spread. [The choices](../machines.md#rushes).

**Tests.** `crates/node/tests/rushes.rs`.

**Cost.** A return waits up to 30 s behind nodes that are down. A large machine beside a few founders now always keeps to a few members, so such a network is as cheap to capture as its founders alone.
