# The payroll omits silent nodes that stand aside

**Found by** an independent tester (a model) of the fixes.

**How it showed.** With 50 or 60% loss towards a machine of 16 nodes, 6 of 32 runs of `node members` exited 0 with 15 rows. Standard error called the running node "joining".

**Cause.** [Silent members](payroll-omits-members-behind-a-bad-link.md) now stop it. A silent outsider does not, since it looks like any node that died and was evicted.

**Fix.** Such a node is asked for 20 s, where a member that is silent for 5 s stops the payroll. So a link that is bad enough to hide it nearly always hides a member too. One that stays silent is named as dead or standing aside.
To count them all as silent would stop every payroll after any node's death, and its operator would pass `--skip-silent` for good.

**Cost.** The command takes 20 s, and not 5, if a node of a crowded machine is dead.

**Test.** `a_node_that_stands_aside_stays_on_the_payroll_although_it_is_slow_to_answer`, in `crates/thistle/tests/commands/machines.rs`. At 60% loss the tester's script now had 16 whole payrolls and 4 refusals in 20 runs.
