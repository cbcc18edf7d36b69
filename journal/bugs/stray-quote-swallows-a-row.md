# stray-quote-swallows-a-row

**Found by** an independent tester (a model) of payouts.

**How it showed.** A stray quotation mark left of the address made two rows one. One was never paid, or got the other's amount.

**Cause.** Only addresses after a cell's line break were looked for.

**Fix.** A record that spans lines may hold one address-like word. A short record may have no separator inside a cell between its address and its amount, where two ditto marks would move another column into the amount's place.

**Test.** `a_stray_quote_in_any_column_is_refused` and `stray_quotes_change_no_payment_unnoticed` in `crates/wallet-cli/src/payout/sheet.rs`.

**Cost.** A row with a line break and a second address in another column is refused.
