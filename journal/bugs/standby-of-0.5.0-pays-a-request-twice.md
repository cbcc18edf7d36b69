# standby-of-0.5.0-pays-a-request-twice

**Found by** an independent tester (a model) of the fixes to wallets. No release had it.

**How it showed.** A program took a request's id from an upgraded server, and paid under it at a standby of 0.5.0. Entered again there, the request was paid again. Of one that the upgraded server had paid, the standby said "choose another id".

**Cause.** A tag gave the request another id than 0.5.0 derives, and that release took it for an id of the user's own.

**Fix.** [Tags were undone](../request-tags.md), which opens two lesser bugs again.

**Test.** `a_request_has_the_id_that_0_5_0_derives` in `crates/thistle/tests/commands/one_rule.rs`.
