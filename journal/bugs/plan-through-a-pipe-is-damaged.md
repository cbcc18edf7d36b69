# A plan that was written to standard output was damaged

**Found by** an independent tester (a model).

**How it showed.** The command exited 0, and the other side could not read the plan.

**Cause.** Its report followed the plan into the same stream.

**Fix.** A plan, a signed plan or its rows may not go where the report goes. `/dev/fd/3` serves for a pipe.

**Test.** A step of `genesis_pays_a_file_of_addresses_and_makes_no_seed`.

**Cost.** None.
