# A cancel of a payout's name that times out never stops its batches

This is open. No fix has been tried, and it has no test yet.

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it shows.** `payout --id wages` is killed in one copy with a batch waiting. Another copy, which has not read the booking, cancels `wages` in an outage and gets 504, which advises a repeat.
Later its `GET` says 422, "Nothing was paid". A `sync` in the first copy then pays the batch. The command has the same gap.

**Cause.** `order/by_name.rs` stores only the cancels of the name and of known batches. `stop_new_batches` runs in the caller's future, which the time-out drops, and `reload_cancels` knows nothing of names.
