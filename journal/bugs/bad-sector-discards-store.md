# One unreadable page had a whole store set aside

**Found by** an independent tester (a model) of operators, on real processes.

**How it showed.** With one page of a table unreadable, a node called its store damaged, set it aside, and started again with an empty one. The table was whole. A wallet did the same.

**Cause.** The tree's library reads a block with one `pread`. Linux ends a read early at a page that it cannot read, and the library reports that as the end of the file.

**Fix.** No error of the library is taken for damage as it stands. The tables that it was reading are read to their ends and compared with the checksums that the tree has for them. Only one that is gone or
differs is damage. Anything else is a failing disk, which keeps the store. While a tree is being opened those checksums are not known, so there all tables must be readable, and a second try must fail too.

Calling every short read a failing disk would have left a table that really is cut short to stop its node at each start. Only reading the file again would have condemned a store whose error had passed.

Two small files of a wallet had the same fault. An unreadable `first-notes.txt` was skipped, and for an unreadable record of a cancel the advice was to delete it. Both are now plain read errors.

**Test.** `crates/store/tests/bad_sector.rs` makes each page of each file unreadable in turn, once and for good.

**Cost.** After such an error, one reading of that table, or of all tables if it came in a merge or at the opening.
