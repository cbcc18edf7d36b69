# A cancelled payout of plain rows is refused beside an earlier equal payment

**Open** if that payment has no memo, the row's memo, or the id of a request for the row. No release had it.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** Bob was once sent 10 tokens by hand, with the memo "February". A payroll with 10 for him, for "March", was killed and cancelled. Its dry run, its repeat and its takeover all said that the row may be a paid request. `--again` paid it.

**Cause.** [Two](api-listing-forgets-requests.md) [fixes](repeat-from-a-listing-pays-a-request-again.md) doubt such rows, since the log does not say which were requests. A request may leave the memo to its payer, so any memo counted.

**Fix.** A payment with another memo and another id counts only if this copy has seen the row as such a request.

**Cost.** [A double payment](repeat-from-a-listing-pays-a-request-again.md) that 0.5.0 has is back: a request with no memo, sent under an id and a memo of the payer's own, and then paid from a JSON listing.

**What is left** cannot be told from a paid request without a record of a booking's requests.

**Tests.** `a_cancelled_payout_of_plain_rows_goes_on_beside_an_earlier_equal_payment` and `a_request_that_this_copy_knows_to_have_no_memo_is_paid_by_any` in `crates/wallet/tests/wallet/requests.rs`. `and_beside_one_with_no_memo` is expected to fail.
