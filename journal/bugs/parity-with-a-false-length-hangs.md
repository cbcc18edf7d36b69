# Parity with a false length hung a mend

**Found by** the fuzz target `disk`, 253 inputs after it first covered parity. No release had the bug.

**How it showed.** A read of a damaged file of records never returned, if its parity had a right checksum and named a huge length. Chance damage cannot make such a file, and no peer can write one.

**Cause.** A mend hashes as many bytes as the parity names, with zeros after the file's end.

**Fix.** Parity counts as missing unless it has just the stripes that its length needs.

**Test.** `parity_that_names_more_bytes_than_its_stripes_cover_is_not_used`, in `crates/store/tests/mending.rs`.

**Cost.** None.
