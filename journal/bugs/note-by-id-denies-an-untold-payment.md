# `note ID` and `prove ID` denied a payment whose recipient was untold

**Found by** an independent tester (a model).

**How it showed.** The recipient's inbox was in a stalled cell. `note rent`, which is for just that case, gave `not_found`. With the key it worked.

**Cause.** The id was looked up among the receipts, which come only once the recipient is told.

**Fix.** A final payment gives its key at once, at the command, the API and the library. The command denies an id only after it has read the log.

**Cost.** In an outage, `prove` of an unknown id waits up to 5 s, and gives `unavailable`.

**Test.** `no_copy_gives_a_receipt_before_the_recipient_is_told` in `crates/wallet/tests/wallet/telling.rs` now proves such a payment by its id.
