# The upgrade from 0.3.0 took a dead cell off the list for a minute

**Found by** a developer (a model), by reading, with the fix of [restart-unlists-dead-cell](restart-unlists-dead-cell.md).

**How it showed.** On the virtual network, clients were served with an empty list after every node had restarted on a store without one. On 24 real processes upgraded from 0.3.0, 13 of 52 confirmed payments went into the dead cell. With the fix, none of 56 did. Each ran once.

**Cause.** Earlier releases stored no list, and a store does not show whether its unsealed cell is dead or only restarting. The missing list was read as an empty one.

**Fix.** A missing list is unknown. The node refuses clients for 48 steps, which is 12 s up to 2,500 nodes. Meanwhile it reports its own unsealed cells after 2 s in place of 30, and asks one random group at each
step. It stores the list only at the end, so a crash repeats this. A store that has never run is given an empty list.

**Tests.** `no_client_is_served_without_a_dead_cell_by_nodes_whose_last_release_stored_no_list` and `an_upgrade_of_a_healthy_network_shows_no_client_a_hole_and_delays_only_one_start`, in
`crates/node/tests/node/lasting_holes.rs`. The first replaces one that wanted the cell on each node's list at its first instant, which no node can know. It checks what 60 new clients are told, for five kinds of loss.

**Cost.** The first start after the upgrade serves clients 12 s later. If the nodes start over a longer time, the cells of the late ones are listed meanwhile.

**An attempt that failed.** With nodes started 0.3 s apart, healthy cells stayed listed for 9 s after they had sealed, and clients saw that. Members that had said that they were starting still counted as missing.
A node in doubt now pings them every second.
