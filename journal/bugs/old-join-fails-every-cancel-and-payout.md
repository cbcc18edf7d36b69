# old-join-fails-every-cancel-and-payout

**Found by** an independent tester (a model) of operators' tools.

**How it showed.** After a `node join` of 0.4.0, a restored wallet failed every cancel and refused every payout.

**Cause.** That join ended before it had archived its payment. A payment with no known payee may be a batch of a payout.

**Fix.** Before a cancel or a payout counts such a payment, it reads its outputs. If they have all become tickets, it was a join. Nothing new is logged.

**Test.** `a_lost_payment_is_no_payout_once_it_has_bought_a_ticket` in `crates/wallet/tests/wallet/old_wallets/joins.rs`.

**Cost.** One read for each such payment, in each cancel and twice in each payout, until it is explained.

**What is left.** Any other payment that an old release lost still raises the doubt, as `docs/upgrading.md` says. The tester suggested sparing wallets that only 0.3.0 or later has used, but nothing records which releases those were.
