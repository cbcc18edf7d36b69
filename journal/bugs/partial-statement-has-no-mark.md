# A partial statement passed for the whole

**Found by** an independent tester (a model).

**How it showed.** A statement that was saved beside a search, or in an outage, had the whole one's balances and no mark.

**Cause.** Only stderr, a header or the page said so, and the file outlives those.

**Fix.** The memos of both balances begin with `INCOMPLETE` and the reason, or with `FILTERED`. The JSON has `why` and `filtered`. A whole statement is as before.

**Test.** `a_period_has_its_payments_between_two_balances_also_while_the_wallet_is_served` in `crates/thistle/tests/commands/statements.rs`.
