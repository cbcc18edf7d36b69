# The import trusts a place that 0.4.0 wrongly closed (open)

**Found by** the developer (a model) of the importer, by reading.

**How it shows.** 0.4.0 could [close a place that held a page](writer-closes-a-hidden-page.md). If that place is still stalled at the upgrade, and the archive's flag has since been raised beyond it,
a copy that lacks the page takes the archive for whole. Its balance is `complete` without that page's payments, until the cell reopens.

**Why it is open.** Nothing that can be read tells such a place from one that was rightly closed. Taking every closed place for a gap would end it, and would leave each wallet that 0.4.0 kept complete
beside a dead cell incomplete for good, with no new payouts until a waiver.

**Test.** `nor_if_that_flag_has_been_raised_further`, in `crates/wallet/tests/wallet/old_wallets/gaps.rs`, is expected to fail.
