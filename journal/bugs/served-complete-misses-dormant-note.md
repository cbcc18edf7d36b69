# A served wallet says complete while a dormant note is paid

**Found by** an independent tester (a model) of receiving.

**How it showed.** A `send` was killed after its note. The recipient synced on days 1 and 32, and was then served. The payer repeated the `send`. Ten seconds later `GET /v1/balance` was 0 and complete, and the invoice was `open`. It showed in four runs of five; the one pass is unexplained.

**Cause.** An online wallet's look, `find_receipts` in `crates/wallet/src/search.rs`, tried only listed, parked and active claims. Dormant notes waited for the routine round, every ten minutes. The [earlier fix](balance-complete-with-parked-note.md) covered them only in an offline wallet's look.

**Fix.** Every look asks after [all dormant notes](sync-complete-misses-dormant-payment.md), or those with its memo. It does so after the parked claims, since an attempt that began before the question may send one to sleep.

By reading, a watch-only server had a like gap: it archives nothing, so its dormant note is in the inbox, where looks left it out as met. A claim that goes to sleep no longer counts as met. That has no test, since it takes one run of 30 days.

**Tests.** `an_online_wallets_look_asks_after_dormant_notes` and `so_does_a_look_for_receipts_with_or_without_their_memo`, in `crates/wallet/tests/wallet/dormant.rs`.

**Cost.** At least one more round trip for a look while there are dormant notes, and they count in the rest between looks.
