# A cancelled payout of plain rows is refused beside an earlier equal payment

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). The log says which rows are requests, so a plain row is in no doubt.

**Test.** `a_cancelled_payout_of_plain_rows_goes_on_beside_an_earlier_equal_payment` in `crates/wallet/tests/wallet/request_rows.rs`.

**Cost.** None for a new payout. Earlier releases did not record requests, so the unpaid rows of theirs stay in doubt.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** Bob was once sent 10 tokens by hand, with the memo "February". A payroll with 10 for him, for "March", was killed and cancelled. Its dry run, its repeat and its takeover all said that the row may be a paid request. `--again` paid it.

**Cause.** [Two](api-listing-forgets-requests.md) [fixes](repeat-from-a-listing-pays-a-request-again.md) doubt such rows, since the log does not say which were requests. A request may leave the memo to its payer, so any memo counted.

**An attempt that was undone.** A payment with another memo and another id counted only if this copy had seen the row as such a request. The tester's payroll then passed. But a double payment that 0.5.0 has came back: a request with no memo, sent under an id and a memo of the payer's own, and then paid from a JSON listing at another copy. A reviewer (a model) held that to be worse than a refusal.

The two cannot be told apart without a record of a booking's requests, which is a new format of the log.

**Tests.** `a_cancelled_payout_of_plain_rows_goes_on_beside_an_earlier_equal_payment` and `and_beside_one_with_no_memo`, in `crates/wallet/tests/wallet/requests.rs`, are expected to fail. `and_so_is_one_that_another_copy_knows` failed under the attempt.
