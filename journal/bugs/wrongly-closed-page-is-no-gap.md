# The import trusted a place that 0.4.0 had wrongly closed

**Found by** the developer (a model) of the importer, by reading.

**How it showed.** 0.4.0 could [close a place that held a page](writer-closes-a-hidden-page.md). If that place was still stalled at the upgrade, and the archive's flag had since been raised beyond it,
a copy that lacked the page took the archive for whole. Its balance was `complete` without that page's payments, until the cell reopened.

**Cause.** Nothing that can be read tells such a place from one that was rightly closed.

**Fix.** The import ignores closings, so every place that it cannot read is a gap, unless a store had read it.

**Test.** `a_closed_place_is_a_gap_until_it_is_read_whatever_the_flags_say`, in `crates/wallet/tests/wallet/old_wallets/gaps.rs`.

**Cost.** A wallet that 0.4.0 kept complete beside a dead cell is incomplete for good, and books no new payout rows until a waiver. Its way out is a new seed.
