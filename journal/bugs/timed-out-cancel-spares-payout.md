# A cancel of a payout's name that times out never stops its batches

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it shows.** `payout --id wages` is killed in one copy with a batch waiting. Another copy, which has not read the booking, cancels `wages` in an outage and gets 504, which advises a repeat.
Later its `GET` says 422, "Nothing was paid". A `sync` in the first copy then pays the batch. The command has the same gap.

**Cause.** Only the cancels of the name and of known batches were stored. The search for more batches ran in the caller's future, which the time-out dropped, and a restart knew nothing of names.

**Fix.** The cancel of a name is a stored record and a task of the wallet, until the name and each batch have their verdicts. It lists the batches that it has stopped, and stops none twice,
so a payout can be run again while its name is stalled. A `sync` waits for stored cancels, and that server's `GET` says 504 until the record is gone.

**Tests.** `a_cancel_of_a_payouts_name_goes_on_without_its_caller` and `a_sync_finishes_a_cancel_of_a_payouts_name_after_a_kill_at_any_step`, in `crates/wallet/tests/wallet/cancels.rs`.

**Cost.** One more table in the wallet's store, and one more fsync for a cancel. Until the cancel ends, another copy can still pay a batch, and its `GET` tells only of the payment with that id.
