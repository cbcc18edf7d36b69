# Thousands of waiting wallets starve their own payments

**Found by** an independent tester (a model) of the limits.

**How it showed.** 3,500 of the lab's wallets shared a tenth of a core. In a burst of 150 payments a second, 2 to 11 a second ended, though the thread can do about 36.

**Cause.** Payments waited for a place, but their wallets' watches, bids and chores began at once. The line advanced once for each pass over the ready tasks, and stood while chores counted as held up.
The host also took its own long turns and pauses for a full link. Its window of transactions then halved, and took 8 s for each doubling.

**Fix.** [One order of priority](../whoever-waits-goes-first.md). Watches begin in the payments' line, and upkeep waits for leisure. The thread has a window of its own, and pauses no longer count against the link.

**Tests.** `crates/wallet/tests/wallet/shared_hosts.rs` charges a host virtual time for each message, with and without pauses. An earlier form of it failed on a build that lacked only the thread's window.
The rules are in `ranks.rs` and `load.rs` of `crates/client/tests/scripted`. The two on pauses and on a slow spell were seen to fail without their fixes.

**Cost.** On an overloaded host, a wallet that goes online waits in line for its watch, so payments *to* it are as late as those from it. Its spare inbox is watched only at leisure, or in its turn at four a second. No format changes.
