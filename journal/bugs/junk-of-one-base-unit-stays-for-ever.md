# Junk that one base unit backed stayed for ever

**Found by** an independent tester (a model) of the money rules.

**How it showed.** 3,000 notes for a half-saved transaction still waited after 400 days.

**Cause.** A claim never slept if its payer's first spend was saved, and one spend backs any number of notes.

**Fix.** Only a claim that is wholly paid stays awake.

**Test.** `notes_of_a_transaction_that_is_half_saved_leave_the_store_too`, in `crates/wallet/tests/wallet/floods.rs`.

**Cost.** A payer who finishes a half-saved payment after 30 days is found as any dormant note is.
