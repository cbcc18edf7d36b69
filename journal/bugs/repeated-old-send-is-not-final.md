# repeated-old-send-is-not-final

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The repeat of a payment of 0.4.0 exited 0, while its proof was not final.

**Cause.** Those releases wrote no settles, and the repeat answered from the old receipt.

**Fix.** A repeat and a lookup write the settles first, and `prove` and a payout's repeat try to. The store remembers that they are saved.

**Test.** `a_repeat_reports_an_old_payment_only_once_it_is_final_and_then_needs_no_network` in `crates/wallet/tests/wallet/old_wallets/repeats.rs`.

**Cost.** A read and a settle, once for each old transaction that is asked after. Until then its repeat needs the network.
