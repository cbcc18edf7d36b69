# A second request for the same amount and memo was taken for the first

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** The page held the second request back as paid before.

**Cause.** The two requests were the same text, and a request's id was a hash of its address, amount and memo.

**Fix.** Each request that a wallet makes has a random serial. [The design](../request-tags.md) has the options and the cost.

**Tests.** `page_repeats::a_second_request_for_the_same_amount_and_memo_is_paid_at_once`, and in `crates/wallet/tests/wallet/requests.rs` the seeded `each_of_several_equal_requests_is_paid_once_whichever_copies_are_asked_at_once`.

**An attempt that failed.** At first `send` also let a new serial pass a send whose outcome was untold. An existing test showed the harm: the first hangs, the payee makes the request anew, and both are paid.
