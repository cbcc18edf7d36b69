# A cancel at 0.5.0 did not stop a request

**Fixed before any release. Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** A standby of 0.5.0 answered a cancel with `paid: false`. The upgraded server then restarted, and paid.

**Cause, fix and cost.** The request had two ids. [Its tag](../request-tags.md) was taken out again.

**Test.** `one_rule::a_request_has_the_id_that_0_5_0_derives`.
