# Liars that say they are starting kept a node from retiring

**Found by** the simulator, in 1 of 10,000 fresh seeds at `7279629`: seed 9405386, check `stuck`. Seed 9717602 at `8773fc62`, and the aged seed 9721144 at `bbdd250f`, also end with liars that are starting and one held leaver. So does seed 51632012 on release 0.5.0.
Seeds 40007088 and 51472820 were replayed on [their builds](../seeds-for-0.5.0.md): two liars say at every tick that they are absent, no honest juror moves against them, and the leaver is still a member. It has not been seen on real processes.

**How it showed.** With `f = 1`, 8 members were left, in two groups. Each group had a liar that answered pings and said for ever that it was starting.
Three members of one group were still `Retiring` after 600 s. They gave notice four times a second, never asked their jury, and served all their cells.
`status` and `retire` did not say what such a node waits for. They now name those members (`held_by`).

**Cause.** Any of the three, by going, would have drawn the other group's liar into its own. A leaver
[waits without limit](retire-beside-empty-disks.md) while its going would make a group with `f+1` members that are silent or say that they do no work.
The silent are evicted, and empty disks step out or take over. These liars did neither.

**Fix.** Jurors evict a member that has told them for two grace periods that it does no work. A juror that is absent itself does not, so a fleet that was copied whole keeps its size.
The time limit costs an honest node nothing new. One that fetches its roster answers no ping, one that copies steps out after 2 s, and five working jurors confirm one that is starting.

**What is left cannot be fixed.** Liars can be absent or silent to the leaver alone, and faultless to their jurors. Then no jury may evict them, since it sees just what it would if they were honest and the leaver lied.
And the leaver may not go: honest nodes answer it or are evicted, so the `f+1` that hold it for good are all faulty, and its going would put them in one group. Staying is the only course that keeps the premise.
It serves meanwhile, and `status` names them.

**Tests.** `liars_that_say_they_are_starting_keep_nobody_from_retiring`, in `crates/node/tests/node/held_leavers.rs`. The test after it shows what is left.

**Cost.** No message is added. The simulator's silent liars lose their seats if they restart, so fewer of them stay to the end of a seed.

Seed 51465734 ended alike, but for [another cause](forgotten-leaver-never-exits.md).
