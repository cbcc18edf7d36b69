# A member that missed two retirements never caught up

**Found by** the simulator: seed 51631658 with `--aged`, check `stuck`, traced on release 0.5.0.

**How it showed.** Node 0 was down while two members retired and others returned. Its roster still had 7 members: itself, the two that had gone, two liars and two honest ones. It asked them about the missing facts
25 times a second, got two words each time, and never served again.

**Cause.** A fact needs the word of 3 members of one group. A node that cannot get that should turn to its seeds, three of which were running. But it did so only if fewer than 3 members *answered*, and the liars answered.

The directed test then showed two more causes. A poll was counted only when an answer came, and those who had agreed were not asked again, so it could be won and never end.
And nothing made sure that the one group which still answered was ever asked.

**Fix.** A node turns to its seeds unless it hears 5 members of one group, of whom 3 are honest. It asks that group about near facts too. A poll is also counted after each try.

**Test.** `a_member_that_missed_two_retirements_catches_up_although_two_liars_keep_it_company`, over 40 layouts, in `crates/membership/src/tests/catching_up.rs`.

**Cost.** In a network of one group with two members down for 45 s, the rest take their seeds' word, as every starting node does. A near rumour that fails costs one more group's answers.

**Not traced.** Seeds 40087488 and 51540704 ended alike, on earlier builds, which were not rebuilt.
