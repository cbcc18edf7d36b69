# A stalled spare went unnoticed

**Found by** an independent tester (a model) of the wallet's commands.

**How it showed.** A note went to the spare in one stall, and the spare stalled in the next. `sync` was complete.

**Cause.** Only first inboxes counted.

**Fix.** Spares count: see [the later address](stalled-inbox-of-later-address.md).

**Test.** `so_does_a_stalled_spare`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** Twice as many addresses have stalled records beside a hole.
