# payout-pays-a-request-that-0.5.0-sent

**Found by** an independent tester (a model) of the fixes to wallets. No release had it.

**How it showed.** Release 0.5.0 paid a request with `send`. After the upgrade, a payout's row with that request and a memo paid it again.

**Cause.** The payout asked after the id with the request's tag, and 0.5.0 had paid the one without.

**Fix.** [Tags were undone](../request-tags.md), which opens two lesser bugs again.

**Test.** `a_request_has_the_id_that_0_5_0_derives` in `crates/thistle/tests/commands/one_rule.rs`.
