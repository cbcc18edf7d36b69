# A cell that worked again stayed on a node's list

**Found by** the simulator, as `stale_hole` in seeds 9300640, 9302534 and, aged, 9310702. A developer (a model) also met it on [choked links](stall-words-fill-the-links.md).

**How it showed.** All members answered each check with "working", and the node went on listing their cell. Its clients' operations there would fail.

**Cause.** A member that had once been silent was asked once, and given up at the node's next step. An answer after that was thrown away, so it was silent again.
The next step comes within 250 ms, and within a few if the timer for rumours falls just after that for checks. The two keep their phase.
The traces of all three seeds show such a check, with the answers arriving.

**Fix.** Such a member is still asked once, but gets the same 2 s as any other, by the clock. A later answer counts too.

**Test.** `a_cell_is_dropped_when_its_members_return_over_slow_links`, in `crates/node/tests/node/lasting_holes.rs`.

**Cost.** A further cell of members that are known to be dead is listed after 2 s, and not after a quarter.

## A node that had long been no member got no answers

**Found by** the simulator, as `stale_hole` in the aged seed 9421598, at `7279629`.

**How it showed.** A node that stood aside listed six cells that worked. In the trace it asks all their members, who answer its other messages and not that one.

**Cause.** A member answered only the seats that it had in memory. An [old left fact](../../docs/membership.md#old-left-facts) is on disk or forgotten, so its node was taken for a stranger.
It could drop no cell until it was a member again. The bound on questions played no part.

**Fix.** A member answers that question for anyone. Answers and rumours still count only from known seats.

**Test.** `a_node_that_has_long_stood_aside_learns_that_a_cell_works_again`, in `crates/node/tests/node/machines.rs`.

**Cost.** A stranger can draw a list of the member's own cells. It can also have the member look at them once a second, and ping their members every 15 s, as any node could.
