# send-all-repeats-a-fixed-amount

**Found by** an independent tester (a model) of wallets, as a lead.

**How it showed.** After `send ADDRESS 1 --id X`, `send ADDRESS all --id X` exited 0, and left the rest in the wallet.

**Cause.** With a used id, `all` stood for whatever that id had paid.

**Fix.** The store notes the ids that `send` was given with an amount, and `all` is refused for those.

**Test.** `send_all_is_no_repeat_of_an_id_that_was_given_an_amount` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** A row in the store for each such id.

**What remains.** The network records only the amount. Another copy, a rebuilt store, or an id from the API or an earlier release still gives `repeated: true` with the amount that was paid. Guessing from the change or from what is left would refuse true repeats: a wallet whose one coin of 1 went by `all` before it got 99, and one that paid a given 1 with that coin, leave the same records.

That output is true. It says "This id has already paid 1 tokens", never that all was sent, and pays no more. `send_all_at_another_copy_says_what_its_id_has_paid_and_pays_no_more`, in the same file, pins it. The fix also [denied a true repeat](send-all-repeat-denied.md) at first.

Other copies were [put right later](send-all-repeats-a-fixed-amount-at-other-copy.md).
