# A payout that was opening and a `send` both paid a request

**Found by** an independent tester (a model).

**How it showed.** One copy opened a held payout whose row had a request's terms, while another paid the request. Both answered 200.

**Cause.** The guard judged the opening before its copy had the turn. The `Change` has no rows, so the fold ignored what had come since.

**Fix.** [The gate](../one-gate.md) watches the payments that are decided after the guard's check. One to an address of a held payout, or with the terms of a new row, withdraws the `Change`, and the guard judges again.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_payout_that_opens_while_another_copy_pays_its_request_does_not_pay_that_too`, and the storm.

**Cost.** A new payout waits while the very terms of one of its rows are paid without a pause, unless it has `--again`.
