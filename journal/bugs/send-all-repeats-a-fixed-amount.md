# send-all-repeats-a-fixed-amount

**Found by** an independent tester (a model) of wallets, as a lead.

**How it showed.** After `send ADDRESS 1 --id X`, `send ADDRESS all --id X` exited 0, and left the rest in the wallet.

**Cause.** With a used id, `all` stood for whatever that id had paid.

**Fix.** The store notes the ids that `send` was given with an amount, and `all` is refused for those.

**Test.** `send_all_is_no_repeat_of_an_id_that_was_given_an_amount` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** A row in the store for each such id.

**What remains.** The network records only the amount. Another copy, a rebuilt store, or an id from the API or an earlier release still gives `repeated: true` with the amount that was paid. Guessing from the change or from what is left would refuse true repeats.
