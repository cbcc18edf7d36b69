# A healthy coin could not be spent beside a hole

**Found by** a reading of the journal and the manual.

**How it showed.** A guarded coin needed a page of the archive before it could be spent, and a wallet whose next place and flags were stalled could write none.

**Cause.** Guards spared a sync from asking after each coin, and made both spending and the balance depend on the archive.

**Fix.** Guards are removed. Every sync and look peeks at every coin. A guard that 0.3.0 left is only a high promise, which the next Prepare outbids.

A wallet whose two flags are stalled still cannot write a page beyond a stalled place.

**Test.** `a_coin_under_a_very_high_promise_is_asked_after_and_is_spent_without_a_page`, in `crates/wallet/tests/wallet/other_spenders.rs`.

**Cost.** 7 requests for each coin at each sync: an idle one with 20 coins makes 175, not 42. One more round trip for the first payment from a coin that 0.3.0 guarded.
