# A takeover called an unpaid plain row a paid request

**Found by** an independent tester (a model) of payouts. No release had it.

**How it showed.** March's request with no memo was sent by itself. A takeover of April had a plain row with that address and amount, and was told that its request was paid.

**Cause.** [An earlier fix](api-listing-forgets-requests.md) took a row for a request if any unpaid batch had ever had its terms as one.

**Fix.** That rule is gone. The row is still refused, as one that *may* be a request, and `--again` pays it. At a copy that never ran April's file it cannot be told from a request.

**Test.** `a_takeover_says_that_a_plain_row_only_may_be_a_paid_request` in `crates/wallet/tests/wallet/requests.rs`.

**Considered.** Counting only the payments since April was booked. No copy has that moment's place in its history, and 0.5.0 booked requests that were paid already.
