# One event has two bodies (open)

**Found by** the shops' tests, when events [stopped waiting for an order](../events-without-an-order.md).

**How it showed.** A payment comes before its invoice is made, so its event has `"invoice":null`. Rebuilt books give the event of that id with the invoice. Dates may differ too. In 0.4.0 all copies gave equal events.

**Cause.** An event says what its copy knew when the payment became final there. It goes out before the log has the payment, so no other copy can learn what that was.

**Why it is open.** Equal bodies need either the log's order, for which each sale would wait, or events with no date and no running total, which programs of 0.4.0 read.

**Test.** `they_give_them_with_the_same_dates_and_invoices`, in `lab/thistle-lab/tests/shop/copies.rs`, compares whole events, and is expected to fail.
