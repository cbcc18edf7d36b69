# A stalled cell with an empty place of the archive stops all of a shop's events

This is open. It came with [the fix of events that differed beside a stall](overpaid-beside-a-stall.md).

**Found by** an independent tester (a model) of that fix, on real processes.

**How it shows.** A shop has one server, which was restarted after its last page. A cell stalls. A new invoice is made and paid in full. It shows `paid`, but has no event until the cell reopens.
With a fifth of the addresses stalled, 4 of 14 such shops were silent, and 2 of 32 that were never restarted.

**Cause.** A lease dies with its run and covers one place. Any other stalled place is unread, and nobody can summarise an empty one, so every invoice waits.

**Tests.** The last three of `crates/wallet/tests/wallet/hidden_pages.rs` are expected to fail.
