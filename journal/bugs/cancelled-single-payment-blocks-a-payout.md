# The cancel of a single payment has a payout refused

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). A cancel bears only on the payout with that very id.

**Test.** `the_cancel_of_a_single_payment_puts_no_row_in_doubt` in `crates/wallet/tests/wallet/request_rows.rs`.

**Cost.** None.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** `send` once paid Bob's request for 10. A payment to somebody else, with the id `rent-2027-03`, is cancelled. The payout `2027-03`, run with `--ignore-unfinished`, is then refused for Bob's plain row of 10.

**Cause.** A cancel also stops any payout of its name. So [the fix of a double payment](takeover-of-an-unbooked-payout-pays-a-request-again.md) takes each cancelled id with that month for a payout that was never booked.

**No fix was tried,** for lack of time. Requiring that the payout's name begins with the cancelled one would let a takeover named `fix-2027-03` pay twice again. The fix that caused it stays, since the old bug paid twice.

**Test.** `the_cancel_of_a_single_payment_puts_no_row_in_doubt`, in `crates/wallet/tests/wallet/requests.rs`, is expected to fail.
