# One damaged line of notes stopped every holder

**Found by** an independent tester (a model).

**How it showed.** No holder could import from the file, though the other lines were whole.

**Cause.** Reading ended at the first line that was no note.

**Fix.** All whole lines are taken, and the others are named. A rescue still refuses such a file, since it must account for all.

**Test.** A step of `genesis_pays_a_file_of_addresses_and_makes_no_seed`.

**Cost.** None.
