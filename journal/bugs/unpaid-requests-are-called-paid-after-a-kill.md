# unpaid-requests-are-called-paid-after-a-kill

**Found by** an independent tester (a model) of the fixes to wallets. No release had it.

**How it showed.** An upgraded server was killed while it paid 30 requests. Its standby of 0.5.0 called them all paid, while the shop had one or two.

**Cause.** The records that took the ids of 0.5.0 went ahead of the intent. A large intent first stores its pieces, so they were decided a round trip before it.

**Fix.** [Tags were undone](../request-tags.md), which opens two lesser bugs again.

**Test.** `a_request_has_the_id_that_0_5_0_derives` in `crates/thistle/tests/commands/one_rule.rs`.
