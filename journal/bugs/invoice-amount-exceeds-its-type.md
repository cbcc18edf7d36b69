# invoice-amount-exceeds-its-type

**Found by** an independent tester (a model) of shops, as a lead.

**How it showed.** An invoice took an amount of 2^64 - 1, although the API's schema says `int64`. It stays in the list for good.

**Cause.** Amounts are unsigned, and only zero was refused.

**Fix.** Such an invoice gets 400.

**Test.** `no_invoice_has_an_amount_beyond_the_schemas_type` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** None.
