# A stalled reader of its output stops a following audit

**Found by** an independent tester (a model) of the public commands.

**How it showed.** Once the pipe of `audit --follow` is full, no round ends and no payment is audited. With `--json` that takes about 10 minutes. The alert on the audit's age fires, but names no cause.

**Cause.** `follow`, in `crates/audit/src/command.rs`, prints on the thread that audits. So do its notices and its progress line.

**Fix.** A thread of its own prints, behind a queue of 64. Each round has all faults so far, so a dropped round loses none.

**Test.** `a_following_audit_goes_on_while_nobody_reads_its_output`, in `crates/thistle/tests/commands/unattended.rs`.
