# takeover-pays-old-and-new-request

**Found by** an independent tester (a model) of payouts.

**How it showed.** An `unknown` row had gone through. A takeover replaced its deposit request, and paid it again.

**Cause.** A correction was known by its address, or by its amount and memo. A request changes the address and the memo at once.

**Fix.** A takeover changes no row while a payout that it may be meant for has paid rows that no run has shown. See [counting rows](../counting-rows.md).

**Test.** `a_takeover_corrects_nothing_while_a_paid_row_is_unreported` in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** One more dry run, if rows were paid after the last.
