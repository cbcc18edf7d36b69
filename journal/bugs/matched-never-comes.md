# A second copy never made the `matched` event

**Found by.** An independent tester (a model) of shops.

**How it showed.** A payment came before its invoice, which was then made at one copy. The other, which fed the webhook, never completed it.

**Cause.** A server copied another's terms only when somebody asked it for that invoice, or a payment for it came.

**Fix.** The copier follows the chronicle, and an idle server reads the archive every 5 s. See [invoice-completed-twice-or-never](invoice-completed-twice-or-never.md).

**Test.** `a_copy_that_nobody_asks_completes_an_invoice_that_follows_its_payment`.

**Cost.** An idle server makes three peeks every 5 s.
