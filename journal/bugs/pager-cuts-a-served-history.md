# pager-cuts-a-served-history

**Found by** an independent tester (a model).

**How it showed.** `history | less` ended after about 600 rows while the wallet was served.

**Cause.** The command copied from the socket at its reader's pace, and the server closes a connection that is unread for 30 s.

**Fix.** The command takes the whole answer first, into a file with no name if it is long. So a failure prints no part either.

**Test.** `a_reader_that_rests_needs_the_server_no_more` in `crates/thistle/tests/commands/served.rs`.

**Cost.** A long history needs room in the temporary folder.
