# Liars that say they are starting keep a node from retiring (open)

**Found by** the simulator, in 1 of 10,000 fresh seeds at `7279629`: seed 9405386, check `stuck`. Seed 9717602 at `8773fc62`, and the aged seed 9721144 at `bbdd250f`, also end with liars that are starting and one held leaver. So does seed 51632012 on release 0.5.0. It has not been seen on real processes.

**How it shows.** With `f = 1`, 8 members were left, in two groups. Each group had a liar that answered pings and said for ever that it was starting.
Three members of one group were still `Retiring` after 600 s. They gave notice four times a second, never asked their jury, and served all their cells.
`status` and `retire` did not say what such a node waits for. They now name those members (`held_by`).

**Cause.** Any of the three, by going, would have drawn the other group's liar into its own. A leaver
[waits without limit](retire-beside-empty-disks.md) while its going would make a group with `f+1` members that are silent or say that they do no work.
The silent are evicted, and empty disks step out or take over. These liars do neither.

**Why it is not fixed.** Both ways out were considered, and neither was built.

- The leaver could go after some time, as it once did. Its cell would then have `f+1` liars, so it would stall and lose its safety. Honest members on empty disks
  look the same, and beside them cells froze for good.
- Jurors could evict a member that has long said that it is starting. A liar would then say so to the leaver alone.

That is no proof, as a model that did not write it found. The two could be joined: jurors evict a member that long tells them so, and the leaver takes their word over the member's.
It needs a time limit on starting, which an honest node on a narrow link could miss.

The simulator's `stuck` is unchanged, so it still fails on such a seed.

**Tests.** In `crates/node/tests/node/held_leavers.rs`, `liars_that_say_they_are_starting_keep_nobody_from_retiring` is expected to fail.
`a_leaver_whose_going_would_bring_such_liars_together_serves_on_and_goes_once_one_is_evicted` shows the group that its going would make, that it names just those liars, and that nothing else holds it.
