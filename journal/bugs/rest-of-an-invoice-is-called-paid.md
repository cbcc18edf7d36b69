# rest-of-an-invoice-is-called-paid

**Found by** an independent tester (a model) of the fixes to wallets. Release 0.5.0 did not have it.

**How it showed.** A customer paid exactly half of an invoice by hand, with its memo. The invoice's `uri` for the rest was then refused as paid.

**Cause.** Since [an earlier fix](request-paid-with-an-id-is-paid-again-without.md), any payment with the address, amount and memo of a request had paid it. The request for the rest has those of the first half.

**Fix.** If payments have come that equal the rest, its request names them, and those do not count. Any other `uri` is unchanged. [The design](../request-tags.md) has the options.

**Tests.** `the_rest_of_an_invoice_is_paid_after_an_equal_first_part` in `lab/thistle-lab/tests/shop/fates.rs`, and `a_rest_is_paid_unless_this_wallet_has_made_an_equal_payment_that_it_does_not_name` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** The shop's books have format 6, and are read through once. They keep a row for each payment of at most half an invoice.
