# `history` said "No payments" while a final one was hidden

**Found by** an independent tester (a model) of the library, the page and proofs.

**How it showed.** A server made a payment final, and lost its disk before it archived. The paid key's cell stalled. At a restored copy `sync` warned, and `history` did not.

**Cause.** Only the run that had tried the note knew that it might be final, and `history` tries none.

**Fix.** The store keeps the ids of such claims, in a table of their own. An older store gets its rows at the next sync.

**Test.** `a_run_that_asks_nobody_remembers_that_a_payment_may_be_final`.

**Cost.** A row for each such note. If its cell reopens while another is listed, the warning stays until the note is next tried.
