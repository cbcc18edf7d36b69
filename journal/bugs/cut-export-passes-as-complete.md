# Behind nginx, an export that was cut off passed as complete

**Found by** an independent tester (a model) of public machines.

**How it showed.** The server was stopped during an export. The client got 200, `thistle-complete: true` and 512 of 20,001 rows, with no error.

**Cause.** Only chunks marked the end of the body. nginx speaks HTTP/1.0 to its upstream by default, which has none, so a close was a normal end.

**Fix.** An answer to HTTP/1.0 states its length, which the server finds by making the text once and dropping it. Spooling it would take memory or disk for each request, and refusing would break a default proxy.

**Test.** `an_export_to_a_proxy_that_has_no_chunks_states_its_length`.

**Cost.** Such an export takes twice the work, and its first byte comes after the first half.
