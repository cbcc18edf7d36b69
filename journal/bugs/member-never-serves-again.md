# A member that missed two retirements never caught up (partly open)

**Found by** the simulator: seed 51631658 with `--aged`, check `stuck`, traced on release 0.5.0.

**How it showed.** Node 0 was down while two members retired and others returned. Its roster still had 7 members: itself, the two that had gone, two liars and two honest ones. It asked them about the missing facts
25 times a second, got two words each time, and never served again.

**Cause.** A fact needs the word of 3 members of one group. A node that cannot get that should turn to its seeds, three of which were running. But it did so only if fewer than 3 members *answered*, and the liars answered.

The directed test then showed two more causes. A poll was counted only when an answer came, and those who had agreed were not asked again, so it could be won and never end.
And nothing made sure that the one group which still answered was ever asked.

**Fix.** A node turns to its seeds unless it hears 5 members of one group, of whom 3 are honest. It asks that group about near facts too. A poll is also counted after each try.

**Test.** `a_member_that_missed_two_retirements_catches_up_although_two_liars_keep_it_company`, over 40 layouts, in `crates/membership/src/tests/catching_up.rs`.

**Cost.** A near rumour that fails costs one more group's answers. At first the fix also had [five of seven trust old seeds](five-of-seven-trust-old-seeds.md).

## Two more seeds

Both replay only in a build without debug assertions. Both have `f = 1`, and the laggard is itself one of the two honest seeds that are left.

**Seed 40087488, on `15b10b3f`.** Node 0 missed three retirements among 7, and another member had an empty disk. Nodes 1 and 6 both told it of the last fact, ten times a second. They shared one group of its roster,
but it counted words only in the groups at its own position, the informer's and the fact's.

*Fix.* A node that hears no majority asks, by turns, every nearby group of which it hears `f+1`. `so_does_one_whose_two_witnesses_share_any_group_of_its_roster` fails without that.

**Seed 51540704, on `594f8944` (open).** Node 1 was cut off while node 5 took the place of node 9, in a fleet of 4 with a liar. Of the group that it knew, node 0 confirmed the new members, node 3 denied them, and node 9 had gone.

No count of words can mend that. Node 1 would hear the same if nodes 0 and 5 were liars that had never shared a group, and node 3 were honest. Believing them would then give it a group with two liars.
It also takes more than the premise allows: a liar and a partition in one group at once, and a list of seeds with a liar and a leaver.
In this seed the certificates' surroundings did hold the true order, but only through an incarnation of node 7 that node 1 had skipped. A search for such a chain was not built.

The node asks for seeds, and a fresh network file ends it. `so_does_one_that_missed_a_replacement_beside_a_liar` is expected to fail, and the test after it shows the cure.
