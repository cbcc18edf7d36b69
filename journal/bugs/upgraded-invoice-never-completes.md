# An upgrade made an invoice `paid` with no event that completes it

**Found by.** An independent tester (a model) of the operator's tools.

**How it showed.** An invoice of 0.2.0 had 6 of 10, and 4 more had come before it was made. After the upgrade it was `paid`, and no event ever completed it.

**Cause.** The upgrade counted the earlier payment, marked the invoice as completed, and made no event.

**Fix.** Books are gone through once, also those that 0.3.0 has upgraded. A paid invoice that no event completes gets a `matched` event that does.

**Test.** `an_upgrade_that_finds_an_invoice_paid_completes_it_unless_an_event_has`.

**Cost.** The books' format is 3. A shop that has delivered such an order by hand is told of it once more.
