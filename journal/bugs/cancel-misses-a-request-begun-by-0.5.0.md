# cancel-misses-a-request-begun-by-0.5.0

**Found by** an independent tester (a model) of the fixes to wallets. No release had it.

**How it showed.** A server of 0.5.0 had paid one request, and had another waiting. After its upgrade, a cancel of either answered `paid: false`, and the second was then paid.

**Cause.** The upgraded server gave the same text another id, with its tag. Cancels and lookups asked only after that one.

**Fix.** [Tags were undone](../request-tags.md), which opens two lesser bugs again.

**Test.** `a_request_has_the_id_that_0_5_0_derives` in `crates/thistle/tests/commands/one_rule.rs`.
