# A following audit neither renews its network file nor takes a new one

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Five seeds moved while the audit followed. After a restart it found nobody, and asked for a current file. Given one, it still audited nothing a minute later. Another restart mends it.

**Cause.** It reads the file once, and stores no routes. Only wallets and nodes reload and renew theirs, each with its own code. `health` and a single audit renew nothing either.

**Fix.** When too few of its seeds answer, it keeps a renewed file in its cache, since the given one may be the published one. It reads the given one again while it is lost.
Saving its routes did not help, since a census begins by forgetting them.

**Test.** `a_following_audit_takes_the_network_file_that_it_asks_for` and `a_following_audit_that_restarts_has_kept_new_seeds`, in `crates/thistle/tests/commands/unattended.rs`.
