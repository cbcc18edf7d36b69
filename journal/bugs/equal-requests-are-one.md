# A second request for the same amount and memo is taken for the first

**Found by** an independent tester (a model) of the page and the browser wallet.

**Fixed for requests with no memo, and open for the others.**

**How it shows.** The page holds the second request back as paid before. "Pay it a second time" pays it.

A payout likewise refuses a row with the second request as paid, and advises leaving it out. A tester (a model) of the fixes to wallets reported that as payout-calls-an-unpaid-request-paid.

**Cause.** The two requests are the same text, and a request's id is a hash of its address, amount and memo.

**Tried.** A random serial in each request. Beside a copy of 0.5.0 it paid requests twice, and [was undone](../request-tags.md).
That account also says why its maker does not change its terms.

**Why no rule can mend it.** The payer gets the same bytes for a second request as for the first one again, and must pay only one of the two. So the text must differ.
A copy of 0.5.0 derives the id from the address, amount and memo alone. If only another field differs, it refuses the second request as today, or the request has two ids, as in that attempt.

## After 0.7.0

**Fix.** A request with an amount and no memo has a random `x-serial`. Its payer logs which serial each payment was for, and a payment for another serial [counts as an earlier part does](second-half-of-an-invoice-is-called-paid.md).
So the first request has the id that every release derives, and a later one gets another only once that id has paid. A copy of 0.7.0 refuses the later request as before, and no request has two ids that can both pay.

**Why not with a memo.** A shop may make the request for "Order 17" anew at each view of its page, and a reminder is a new request too. With serials, the customer who pays both would pay twice, which 0.7.0 promises to prevent.
The maker alone knows which it means, and has no way yet to say so.

**Considered.** The maker could name the equal payments that it has had. That shows one payer the keys of the others' payments.

**Cost.** One more record for each such payment. A wallet that has paid several reads its whole history for the next. A copy that is behind is refused once, and pays at the repeat.

**What is left.** The note is written by the call that pays. So one equal payment that has none makes all later requests look paid, as before: that of an earlier release, a payout's row, a desk, or a call that timed out.

**Tests.** `each_request_for_an_amount_is_paid_once_from_any_copy` in `crates/thistle/tests/commands/one_rule.rs`, and `page_repeats::a_second_request_for_the_same_amount_is_paid_at_once`.
`a_second_request_with_the_same_amount_and_memo_is_paid`, beside the first, is expected to fail.
