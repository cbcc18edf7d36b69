# takeover-readdresses-too-many-rows

**Found by** a developer (a model), from a tester's lead.

**How it showed.** Of 501 rows with one amount, 500 were paid. A takeover paid two rows of that amount to new addresses, although only one could be a correction.

**Cause.** `readdressed` asked whether any unpaid row had the amount and memo, and not how many.

**Fix.** Rows are crossed off against unpaid ones, one for one: equal rows first, then by address and memo, then by amount and memo.

**Test.** `a_takeover_corrects_only_as_many_addresses_as_were_unpaid` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** None.
