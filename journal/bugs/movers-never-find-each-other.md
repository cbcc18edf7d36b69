# A group that moved to private addresses never found itself again

**Found by** the simulator, on seed 9194734 (`stuck`), with no liar.

**How it showed.** Of 7 members at public addresses, the 4 of one group came back at private ones. Ten minutes later they still waited for neighbours to confirm their disks, and their cells were stalled.
On real processes it showed in 1 fleet of 3, and in none of 3 after the fix.

**Cause.** Movers that are each other's jurors meet through those that stayed, who say where they have seen them. The [fix for relaying to private addresses](stranger-reaches-loopback-through-node.md)
dropped every such word, since it came from a public address and named a private one.

**Fix.** A node follows it when `f+1` members of one group name the same address, the node there is its neighbour, and its own undecided move is to an address that is as private.
That many members could put the address in its roster anyway. A node at a public address, or one that stays where it is, still follows none.

**Tests.** `a_whole_group_that_moves_from_public_addresses_to_private_ones_finds_itself_again` and
`public_members_can_point_a_node_at_a_private_address_only_if_it_has_moved_there_and_three_agree`, in `crates/membership`. With this change alone the seed plays the same events, and passes.

**Cost.** None measured. It still takes `f+1` members of one group that kept their addresses.
