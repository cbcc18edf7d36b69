# A second request for the same amount and memo is taken for the first

**Found by** an independent tester (a model) of the page and the browser wallet.

**Open.**

**How it shows.** The page holds the second request back as paid before. "Pay it a second time" pays it.

A payout likewise refuses a row with the second request as paid, and advises leaving it out. A tester (a model) of the fixes to wallets reported that as payout-calls-an-unpaid-request-paid.

**Cause.** The two requests are the same text, and a request's id is a hash of its address, amount and memo.

**Tried.** A random serial in each request. Beside a copy of 0.5.0 it paid requests twice, and [was undone](../request-tags.md).
That account also says why its maker does not change its terms.

**Why no rule can mend it.** The payer gets the same bytes for a second request as for the first one again, and must pay only one of the two. So the text must differ.
A copy of 0.5.0 derives the id from the address, amount and memo alone. If only another field differs, it refuses the second request as today, or the request has two ids, as in that attempt.

**Meanwhile** the page says only what it knows: "This request, or one just like it, was paid before".

**Test.** `page_repeats::a_second_request_for_the_same_amount_and_memo_is_paid_at_once`, expected to fail.
