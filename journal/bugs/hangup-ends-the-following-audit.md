# SIGHUP ended a following audit

**Found by** an independent tester (a model) of the public commands.

**How it showed.** A hangup, as from a log rotation, ended `audit --follow` and its metrics without a word.

**Cause.** It did not call `outlive_hangups`, as nodes do.

**Fix.** It does now. So a closed terminal no longer ends it.

**Test.** `a_following_audit_outlives_a_hangup`, in `crates/thistle/tests/commands/unattended.rs`.
