# limited-token-holds-a-payout

**Found by** an independent tester (a model).

**How it showed.** A token with a limit of one base unit cancelled the id of a running payout, which held it at every copy. It could also approve a proposal, cancel another token's waiting payment, and use the ids of sweeps.

**Cause.** Each handler chose its own check, and a cancel stops whatever has its name.

**Fix.** [One table](../rights-of-tokens.md) has the right of every route. A limited token cancels only a payment that it is charged for, or an id that the log shows no payout for. It cannot pay a payout with `after_refusal`, or use the id of a sweep or a batch.

**Test.** `a_limited_token_stops_no_payout_sweep_or_payment_of_another` in `lab/thistle-lab/tests/shop/rights.rs`.

**Cost.** Its cancel of an id that does not wait at this copy reads the log first, and gets 503 in an outage. It cannot cancel its own payout.

**What is left.** It can take an id that nobody has used yet, as it must for its own payments. A payout that is made in the very moment of its cancel may be held.
