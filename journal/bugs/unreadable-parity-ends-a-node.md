# A file of parity that could not be read ended its node

**Found by** an independent tester (a model) of stores, by reading. A test of the store then showed it.

**How it showed.** The background check failed on the file, so the node would exit at each start, although all its records were sound.

**Cause.** Only a missing or damaged file of parity counted as none.

**Fix.** So does an unreadable one, and a new file takes its place.

**Test.** `parity_that_cannot_be_read_is_made_again` in `crates/store/tests/mending.rs`.

**Cost.** None.
