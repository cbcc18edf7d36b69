# A farewell's view could be excused wrongly

**Found by** reading the manual, which stated the gap. It was never seen in a run.

**How it showed.** In a test, an asker had a leaver's farewell and knew two of the four members of a narrow view that had come and gone. It excused the farewell's view by weight, and sealed without a spend saved there.
The test signs the farewell itself: in that layout the leaver's other cells would have kept it from going.

**Cause.** The asker looked for narrow views in its own roster. A reporter in its view shows that the roster has the facts, and a farewell does not.

**Fix.** As for [cell-stays-shut-with-five-disks-back](cell-stays-shut-with-five-disks-back.md): the roster plays no part now. A farewell names each scope that was narrower than the view of its release, as a view with no
cells. So its format is unchanged, and stored farewells keep their signatures.

**Tests.** `nor_one_that_only_a_farewell_names` and `a_farewell_names_a_narrow_view_that_its_leaver_has_had`, in `crates/handover/tests/handover/excuses.rs`.

**Cost.** About 50 bytes for each such scope. A farewell that was signed before 0.4.0 names none.
