# A cancelled payout of plain rows is refused beside an earlier equal payment

**Open.** No release had it.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it shows.** Bob was once sent 10 tokens by hand. A payroll with 10 for him is killed and cancelled. Its dry run, its repeat and its takeover all say that the row may be a paid request. `--again` pays it.

**Cause.** It is the cost of [two](api-listing-forgets-requests.md) [fixes](repeat-from-a-listing-pays-a-request-again.md): the log does not say which rows were requests. They stay, since they stop double payments.

**Test.** `a_cancelled_payout_of_plain_rows_goes_on_beside_an_earlier_equal_payment` in `crates/wallet/tests/wallet/requests.rs`, expected to fail.
