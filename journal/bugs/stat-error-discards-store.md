# stat-error-discards-store

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One failed `stat` moved a table to `strays/`, and the intact store was then set aside.

**Cause.** `Path::is_file` turns an error into "no".

**Fix.** The error ends the opening, as a failing disk. `devnet` and `genesis` had the same mistake before they made a network.

**Test.** `a_file_that_cannot_be_looked_up_is_a_failing_disk_and_stays_where_it_is` in `crates/store/tests/damage.rs`.

**Cost.** None.
