# One missing disk kept all nodes of a machine from starting

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A linked disk was not mounted at boot.

**Cause.** The unit named each linked folder as one that must exist.

**Fix.** The unit for many nodes marks them with `-`.

**Test.** `the_unit_of_a_machine_starts_without_a_linked_disk`.

**Cost.** None.
