# Two turnover tests could take the same ports

**Found by** repeated runs of the command tests.

**How it showed.** `sleepers_restores_and_new_nodes_get_in_after_every_node_has_left` failed once in 14 runs, and left no log. Two runs whose process ids were made equal modulo 79 both failed, one with
"cannot listen on 127.0.0.1:2507" from a node that `start_member` had started. That the first failure was this one is likely, and not shown.

**Cause.** A test's ports followed from its process id modulo 79, and were only probed. They are free before a node starts, and while a named seed moves to another node.

**Fix.** A test holds the TCP twin of each port until its process ends. `start_member` fails at once if the node exits, and shows its log.

**Test.** `a_port_is_claimed_although_no_node_has_bound_it`, in `crates/thistle/tests/commands/turnover.rs`.

**Cost.** None.

**A like fault.** Tests that start an earlier release's nodes, at fixed addresses, took turns by a lock in `TMPDIR`, so runs with different ones did not. One such run failed in
`so_are_the_stores_of_earlier_releases_which_name_no_owner`, with no log, so the link is by reading. The lock now has one place, and that test shows the node's log.
