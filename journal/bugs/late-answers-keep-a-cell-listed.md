# A cell that worked again stayed on a node's list

**Found by** the simulator, as `stale_hole` in seeds 9300640, 9302534 and, aged, 9310702. A developer (a model) also met it on [choked links](stall-words-fill-the-links.md).

**How it showed.** All members answered each check with "working", and the node went on listing their cell. Its clients' operations there would fail.

**Cause.** A member that had once been silent was asked once, and given up at the node's next step. An answer after that was thrown away, so it was silent again.
The next step comes within 250 ms, and within a few if the timer for rumours falls just after that for checks. The two keep their phase.
The traces of all three seeds show such a check, with the answers arriving.

**Fix.** Such a member is still asked once, but gets the same 2 s as any other, by the clock. A later answer counts too.

**Test.** `a_cell_is_dropped_when_its_members_return_over_slow_links`, in `crates/node/tests/node/lasting_holes.rs`.

**Cost.** A further cell of members that are known to be dead is listed after 2 s, and not after a quarter.

**What is open.** At `7279629`, `thistle-lab sim --aged --seeds 9421598..9421599` still fails `stale_hole`: a node lists six cells after 22 s. Its cause has not been traced. The bound on questions, which slows the check of a long list, is a suspect.
