# A wrong clock hid a payment for 30 days

**Found by** an independent tester (a model) of the wallet's commands.

**How it showed.** A wallet synced with a clock that was a year ahead, or in 1970, while a note waited. With the clock put right, `sync` was complete and lacked the payment.

**Cause.** The false age sent the claim to sleep. Only pages that were 30 days old were woken, and only once a day.

**Fix.** No date decides a waking. Every search tries the dormant notes of up to 16 pages, in turn, and forgets a page once all its notes have ended. A claim's date restarts when it is archived for its age, and is never lowered.

**Test.** `a_clock_that_was_wrong_hides_no_payment` in `crates/wallet/tests/wallet/ending_notes.rs`.

**Cost.** A wallet with archived unpaid notes rereads their pages at each sync, with a read for each dormant note. The bound of 16 pages was [a bug of its own](sync-complete-misses-dormant-payment.md), and is gone.
