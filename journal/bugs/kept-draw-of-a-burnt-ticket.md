# A kept draw of a burnt ticket was forgotten unseen

**Found by** running a coin's test with a draw, after [a review](../review-of-the-settle.md).

**How it showed.** A cut-off member kept the second draw of a key whose first was saved, and the ticket burnt. For 2 minutes the member could only check parents. The draw key never burnt, against promise 3. It holds no money.

**Cause.** A kept spend with a burnt parent was shown to its group only when it expired, 60 s later, and [a draw expires without being shown](kept-draw-burns-its-replacement.md). Release 0.4.0 has that rule too.

**Fix.** A spend with a burnt parent is shown at once, whether or not it is kept. Only a joiner that signs twice with its node key can burn a ticket, so no honest replacement is at risk.

**Test.** `a_kept_draw_outlasts_a_partition_in_which_its_ticket_burns`, in `crates/node/tests/node/burnt_tickets.rs`.
