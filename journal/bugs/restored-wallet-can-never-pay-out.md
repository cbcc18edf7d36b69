# restored-wallet-can-never-pay-out

**Found by** an independent tester (a model) of wallets and payouts.

**How it showed.** A wallet that had paid from several coins was restored beside a stalled cell. Every `payout` said to run `sync` until it had found its past payments, and no sync did.

**Cause.** The cell hid a payment's page and its first input. Another input read as spent, and stayed in doubt, since only the first names the outputs. A restore ended only with no coin in doubt.

**Fix.** A wallet with stalled records ends its restore once every coin in reach has answered. The input stays in doubt, so the balance is not `complete`, and the payment is found when the cell reopens.
A payout then meets the rules for a hidden page, as it does if the payment had one input.

**Test.** `a_restore_ends_although_a_hole_hides_the_first_input_and_the_page_of_a_payment` in `crates/wallet/tests/wallet/holes.rs`.

**Cost.** None known.
