# Two busy copies of a shop make no invoice

**Found by** an independent tester (a model) of the limits.

**How it showed.** Two served copies took 1,000 sales a second on full cores, and were paused for 30 s. From 20 s after that, 33 and 50 of 50 invoices got 503. One copy alone failed none.

**Cause.** An invoice queued behind all unlogged sales. Each copy logged every sale, and took the turn for that and for clearing its notes. A leader cut all its backlog into pages, which a lost turn drops:
one copy threw away nearly four entries for each that it logged.

**Fix.** [Income waits in a backlog](../the-backlog.md) that callers pass, and that a leader takes from only as its link has room. A copy drops what another has logged, and takes no turn for upkeep while another does that work.

**Tests.** `two_busy_copies_make_invoices_in_time_as_one_does` in `crates/wallet/tests/wallet/rushes.rs` was expected to fail, and is unchanged. The rules are in `crates/log/tests/log/backlog.rs` and `crates/wallet/tests/wallet/backlogs.rs`.

**Cost.** Up to 2 s more until a standby logs a payment that the leader has missed. No format changes.
