# A member said that it kept half of a conflict, and dropped it

**Found by** an independent tester (a model) of the stated limits.

**How it showed.** Two cut-off members had 2,200 writes waiting. They answered a second spend with `ParentUnreachable`, which says that it is kept. The key never burnt.

**Cause.** The answer left before the member had looked for room. Reading found two more ways to lose an answered half. A kept spend was forgotten
60 s after its parent failed, or after a day, although the member might still be cut off from its own group. And a spend under a burnt parent was
refused and dropped by a member that lacked the saved rival.

**Fix.** The member writes the spend first, and answers `Busy` if there is no room. Before it lets a kept spend go, or refuses one for a burnt parent,
it shows the signature to its group (`Request::Show`) until 5 have answered. One of them is honest and holds the saved rival, if there is one.

**Tests.** `crates/node/tests/node/answered_halves.rs`. The simulator's `crowded-half` and `orphaned-half` catch the mutants `kept-without-room` and `part-unseen`.

**Cost.** `ParentBurnt` comes a round trip later, and not at all while the spend's own group has no majority. A spend that is kept for a group that never
returns holds its place for good. There is one new request.

**What stays.** A member that crashes before it has answered, or loses its disk, still loses the half. So does one that refuses a spend whose witness names an unsaved
parent: keeping those would let junk fill the disk.
