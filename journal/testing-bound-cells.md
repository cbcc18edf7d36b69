# Testing the binding of each former cell

An independent tester (a model) tried to break `958a98ef`, the fix of [a cell bound by its neighbour](bugs/cell-bound-by-its-neighbour.md). All runs used the toy nodes of `crates/handover/tests`, and no real process.
*Before* is the old rule, put back by a switch that was not kept. *Mixed* gives it to about half of the nodes, and stands in for 0.6.0.

## Cells that stay shut

Each run judges 64 addresses. The table counts the runs, of 600, in which one stayed shut with 5 disks of its last working view. No run lost a saved spend.

| Faults | Before | Mixed | After |
|---|---|---|---|
| 6 or 16 at random, with a stall in 305 runs | 2 | 2 | 0 |
| A stall, a lost stand-in, a lull of 7 s, and up to 5 at random | 86 | 86 | 0 |
| The same without the lull | 95 | 95 | **9** |

So the fix works, but a half-upgraded fleet gained nothing from it.

The last row was written before the second, and failed. In all 9 runs the fifth disk came back at the instant at which the stand-in was lost. That still counted as present, so the survivors bound themselves to a view with 3 lost disks.
This is [the known window of 5 s](binding-late.md). Both rows are in `stalls.rs` with their first 150 seeds, the last as an expected failure.

## What is open

- **The sleeper's case is real,** and freezes the cell for good: `a_cell_reopens_although_its_fifth_disk_slept_through_the_view_that_told_the_two_apart` is expected to fail. If that node is awake for that view, the cell reopens, which it did not before. No random run met the case.
- The fix [can cost a busy cell one more copy](bugs/piecewise-binding-costs-a-copy.md).

## What held

| Question | Answer |
|---|---|
| Is a piece's binding stored before its report leaves? | Yes. A new test restarts the node at that moment, and fails if `bind` does not ask for a write. |
| Does it matter that a cut leaves `version` alone? | No, by reading. Only `Answering` reads it, which reports again after any binding. The cursor stands for the last change of a vote, and binding changes none. |
| Can a cut miss its piece, once earlier cuts have split the patch? | It looked so. But `cells` and `without` both split from the highest bit down, so each piece stays inside one patch. A probe saw no miss in 2,703 piecewise bindings. |
| Can a zone have more patches than a report's 256? | The probe saw 42 at most, just before a cut. Stalls with dozens of owed views were not tried. |
| Liars, leavers, former members, empty disks? | The 400 schedules of `search.rs` pass, mixed too. Its liars claim to be sealed everywhere, and never say where they could seal. By reading, two that do cannot cut a patch, nor bind a piece without an honest third. |
