# The hold token changed a payout that had been approved

**Found by** an independent tester (a model).

**How it showed.** After a cancel of a half-paid payout, the hold token added a row of 50,000 tokens, which the treasurer's repeat then paid. An amendment that waited out an outage did the same to a finished payout.

**Cause.** The server asked once whether the payout was held, and not whether it had ever been open.

**Fix.** The fold notes the last version at which a payout had never been open, and no record's count reads that. [The gate](../one-gate.md) checks it as the `Change` is proposed.

**Test.** In `crates/wallet/tests/wallet/gate`, the three tests that begin with `a_proposal_`. The API's side is in `a_served_desk_plans_and_submits_what_the_hold_token_has_proposed`.

**Cost.** A store of 0.7.0 has no such notes. So the hold token gets 403 for a proposal that was amended or cancelled before the upgrade.
