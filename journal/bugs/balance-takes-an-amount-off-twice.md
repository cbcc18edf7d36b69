# A complete balance took one payment off twice

**Found by** an independent tester (a model) of the stated limits.

**How it showed.** Two copies had one order. One paid it. The other showed 800 of the 900 that were left, for as long as its link was bad.

**Cause.** An order stayed in the queue when the archive showed its id as paid, and went into an intent. Only intents that existed when an id was paid were counted as dead.

**Fix.** Every way of learning that an id has paid takes its order out of the queue. An intent, new or reloaded, counts as dead if the books have one of its ids.

That was not all: a run of `checks/user` still gave `balance_below`. A look can find the other copy's spend before the archive says which ids it paid. So while the books hold such a
transaction, an undecided intent with an id takes nothing off: all its coins are pending. That is never too high, since a coin whose slot holds a value keeps the balance incomplete.

**Tests.** `stale_payers::an_order_that_another_copy_has_paid_is_taken_off_the_balance_once` and `so_is_one_whose_spend_is_seen_before_the_archive_names_its_id` in `crates/wallet`.

**Cost.** A table.
