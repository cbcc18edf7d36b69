# A served wallet says complete while a dormant note is paid (open)

**Found by** an independent tester (a model) of receiving.

**How it showed.** A `send` was killed after its note. The recipient synced on days 1 and 32, and was then served. The payer repeated the `send`. Ten seconds later `GET /v1/balance` was 0 and complete, and the invoice was `open`. It showed in four runs of five; the one pass is unexplained.

**Cause.** An online wallet's look, `find_receipts` in `crates/wallet/src/search.rs`, tries only listed, parked and active claims. Dormant notes wait for the routine round, every ten minutes. The [earlier fix](balance-complete-with-parked-note.md) covered them only in an offline wallet's look.

**Fix to try.** Call `wake_dormant` in `find_receipts`, beside the retry of the open claims, and count dormant pages and notes in the rest between looks (`keep_looking`). Each look then costs a read for each of them. Beyond 16 pages it also needs [the fix for the bound](sync-complete-misses-dormant-payment.md).

**Until then.** Wait for the next round, or run `sync` on a copy.

**Test.** `dormant::an_online_wallets_look_asks_after_dormant_notes` in `crates/wallet`, marked as expected to fail. It also shows that the payment is there eleven minutes later. It covers the wallet's balance, and not the invoice.
