# Two liars keep a fleet of 8 from letting a leaver go (open)

**Found by** the simulator: seed 7031824 at 36e0724f, check `stuck`. It has been shown only on the virtual network. By reading, the rule is that of 0.6.0.

**How it shows.** A fleet has one member more than a group, and two liars that say for ever that they are starting. One honest juror does not hear that often enough to evict them. In the seed it had moved, and the liars kept its old address.
A member that is told to retire is still `Retiring` after 10 minutes, and no liar is evicted. All cells are sealed meanwhile.

**Cause.** [The last spare](../facts.md) goes only with the votes of all members but `f`, which here are all 6 honest ones. A juror backs the departure with the lowest position that it has cause for.
So five back a liar's eviction, and the sixth backs the leaver. Neither can pass, and nobody changes sides.

**Way out,** by reading. A ninth member ends the need for 6 votes.

**Not built.** Jurors could put a departure that was asked for before an eviction. That changes the order which keeps them from splitting, also beside jurors of 0.6.0, and it was found after the release's last change.

**Tests.** In `crates/node/tests/node/held_leavers.rs`, `also_if_one_juror_has_no_cause_to_evict_the_liars` is expected to fail. The test before it is the same with every juror told, and passes.
