# The payroll omits silent nodes that stand aside (open)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** With 50 or 60% loss towards a machine of 16 nodes, 6 of 32 runs of `node members` exited 0 with 15 rows. Standard error called the running node "joining".

**Cause.** [Silent members](payroll-omits-members-behind-a-bad-link.md) now stop it. A silent outsider does not, since it looks like any node that died and was evicted.

**Fix.** None yet. To count them all as silent would stop every payroll until dead seats grow old. A node that stands aside needs a neighbour to vouch for it.

**Test.** None.
