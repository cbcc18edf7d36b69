# A proposal that nobody has approved blocks a `send` (open)

**Found by** an independent tester (a model).

**How it shows.** The hold token proposes a payout with a row that is a payment request. A `send` of that request with the full token then gets 422 `cancelled`. Nothing is paid wrongly.

**Cause.** The fold counts no single payment of a request that an unpaid row has, whether its payout is open or held.

**Why it is open.** Every copy must count the same records, and 0.7.0 has this rule. Changing it needs a fence, and a new rule that stops the row once the request is paid. [The gate](../one-gate.md) can only add checks.
Refusing such rows from the hold token would break the proposals that work today.

**Way out.** End the proposal with `POST /v1/payouts/end`, and send again with `after_refusal`.

**Test.** `a_proposal_that_was_never_opened_bars_no_send`, in `crates/wallet/tests/wallet/gate/payouts.rs`, is expected to fail.
