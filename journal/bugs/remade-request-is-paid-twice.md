# A request that was made anew was paid twice

**Fixed before any release. Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** `send A --id X` timed out. The payee made the equal request B, and `send B --id X` paid. A plain `send B` then paid again.

**Cause, fix and cost.** The two requests had different [tags](../request-tags.md), which were taken out again.

**Test.** `one_rule::a_request_has_the_id_that_0_5_0_derives`.
