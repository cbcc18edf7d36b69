# An export over HTTP/1.0 could be cut, and pass for whole

**Found by** a reviewer (a model), by reading.

**How it showed.** The server [measures the text first](cut-export-passes-as-complete.md), and then reads the rows again. If one has grown, the HTTP library stops at the stated length, and the client sees no error.
That was shown with the server's own listener and a text that grows. No real wallet was made to do it: a row grows only when a page of an earlier release names its payee, between the two readings.

**Fix.** The last part goes out only if the text ends exactly there (`measured.rs`). Otherwise the connection breaks short of the length, and the client repeats the request.

**Rejected.** Spooling to a file gives one reading, but lets a read token fill the wallet's disk with thousands of open exports.

**Test.** `a_text_that_has_changed_its_length_never_passes_for_whole`.

**Cost.** Such a client repeats its request.
