# thousands-comma-read-as-memo

**Found by** a reading of the code, noted in [payouts.md](../payouts.md#files-and-formulas).

**How it showed.** `ADDRESS,1,500` paid 1 token with the memo `500`.

**Cause.** Such a row was refused only if another row was shorter.

**Fix.** In a comma-separated file, a row is refused if its amount and the next cell together are a number under the file's decimal mark, or under either if nothing shows the mark.

**Test.** `an_amount_that_may_go_on_in_the_next_cell_is_refused` in `crates/wallet-cli/src/payout/sheet.rs`.

**Cost.** A whole amount just before a numeric column may have to be written `100.0`, which is the same row to a payout that is begun.
