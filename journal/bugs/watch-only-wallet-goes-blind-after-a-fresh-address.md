# A view key went blind after a fresh address

**Found by** an independent tester (a model) of wallets.

**How it showed.** After `address --fresh` and a refused `send`, a watch-only copy showed no payment to that address, and was never complete until the seed synced.

**Cause.** Only the members' votes showed that the address's record was decided, and the next command's `Prepare` replaced them. A view key cannot close an open record, and could not use this kind.

**Fix.** A reader lists and watches the inboxes of an open `Address`, which does no harm if it loses. It keeps that number only in memory, and gives that address to nobody. A view key passes over an open cancel or booking unless it is asked about ids. Every command also ends its turn with a head that shows its entries decided. That alone would not do, since a kill skips it.

**Test.** `a_view_key_sees_every_payment_wherever_a_writer_is_killed`, in `crates/wallet/tests/wallet/open_records.rs`.

**Cost.** `address --fresh` and `cancel` exit a round trip later.

**What is left.** An invoice's terms that a killed server left open make a watch-only list of invoices incomplete, which is true: another copy may yet log other terms.
