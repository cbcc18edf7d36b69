# A rescue counted spent coins as frozen

**Found by** an independent tester (a model).

**How it showed.** A wallet got 100 tokens and sent 90. Its words reported up to 100 as frozen.

**Cause.** A coin whose key could not be read counted in full, though nothing showed it unspent. So did the inputs of a transaction whose end a stalled cell hid, and `withheld` had coins whose unknown payment was final.

**Fix.** One function places each coin once, and whatever may have paid is `unknown`. A hidden coin with no known transaction is `frozen` only for a folder that lacks no records.
While anything could hide a payment, unpaid ids are `unknown_orders`.

**What is left.** If another copy spent that coin while the last home was out of its reach, the folder [still calls it frozen](rescue-trusts-a-home-that-was-stalled.md).

**Tests.** `the_words_call_a_coin_unknown_that_may_have_paid` and `the_change_of_a_payment_whose_only_coin_is_frozen_is_moved_or_else_unknown` in `crates/wallet/tests/wallet/rescues/reports.rs`, and `storm.rs` beside it.
