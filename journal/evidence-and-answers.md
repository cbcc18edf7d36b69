# What a wallet's answer may rest on

Fourteen wrong or missing answers of release 0.5.0 had three causes. Each was a shortcut that saved a round trip or ended a wait, and each was removed.

| Rule | What it replaced | Cost |
|---|---|---|
| A look begins after its question, and no flag stands in for it. | Flags that said when [a sync](bugs/old-backup-says-unpaid-and-the-payment-comes-back.md) or [an order](bugs/check-first-order-cannot-be-cancelled.md) must check the log. [A spare inbox](bugs/paused-shop-misses-event-after-stall.md) that was watched only after a stall. [A paid invoice](bugs/paid-invoice-hides-overpayment.md) that was never checked. | A head for each sync, and twice the watches. |
| A reader needs no last word from a writer. | [Waiting for an open address to close](bugs/watch-only-wallet-goes-blind-after-a-fresh-address.md), and [an exit that did not wait](bugs/watch-only-lacks-receipt-after-send.md). | A round trip before a command exits. |
| Only evidence ends a doubt. | [30 days by the wall clock](bugs/complete-balance-lacks-a-payment-after-a-wrong-date.md), and [any five answers](bugs/complete-balance-lacks-a-contested-final-payment.md). | [Junk in a stalled cell](bugs/junk-in-a-stalled-cell.md) no longer expires. |

Each rule has a seeded test that fails on 0.5.0. They are the first tests of `moments.rs`, `open_records.rs` and `verdicts.rs`, in `crates/wallet/tests/wallet`.

**Tried and taken back.** An order's look for funds at first had a head decided, as a sync does. Two tests showed that the order then never reached its refusal while the log took no heads.
