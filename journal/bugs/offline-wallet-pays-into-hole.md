# An idle, offline wallet paid into a cell that was known to be stalled

**Found by** the random test in `unread_pages.rs`. Its payer was then put online, which hid the fault.

**How it showed.** A payment with no id, from a wallet that had been silent for two minutes, never ended or was never credited.

**Cause.** The list of stalled cells comes with answers. A wallet with a ready coin and no id to prepare asked nobody before it planned its outputs.

**Fix.** An offline wallet that has heard no group for 3 s drops its coins' ballots before it plans a payment. Preparing them again brings the list. That covers ids that were prepared long ago too.

**Tests.** `stale_payers::an_idle_offline_wallet_has_the_list_of_holes_before_it_proposes`, and `unread_pages.rs` with its payers offline again. `PAGE_SEEDS=0..40` passes.

**Cost.** One round trip for such a payment.
