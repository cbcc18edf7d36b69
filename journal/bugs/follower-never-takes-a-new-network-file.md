# A following audit neither renews its network file nor takes a new one

**Open.** **Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Five seeds moved while the audit followed. After a restart it found nobody, and asked for a current file. Given one, it still audited nothing a minute later. Another restart mends it.

**Cause.** It reads the file once, and stores no routes. Only wallets and nodes reload and renew theirs, each with its own code. `health` and a single audit renew nothing either.

**Left to try.** Give all three one way to reload and renew, and keep the audit's routes in its cache.

**Test.** `a_following_audit_takes_the_network_file_that_it_asks_for`, in `crates/thistle/tests/commands/unattended.rs`, is expected to fail. It does not cover the renewal.
