# status-does-not-archive-what-it-recalls

**Found by** an independent tester (a model) of wallets and payouts.

**How it showed.** A payout was killed before it archived its payees. `--status` at another copy listed the rows as paid, but a watch-only copy went on saying `unknown`.

**Cause.** `--status` recalled the payment after its sync, and ended without archiving it.

**Fix.** It archives before it reports, if it has synced.

**Test.** `what_a_status_recalls_is_known_to_a_watch_only_copy` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** One page, when there is something to record.
