# A new invoice waits for every note in the inbox

**Fixed.** **Found by** an independent tester (a model) of the limits, who saw 16 s.

**Cause.** An invoice needs a look, in case it was paid before it was made. That look waited until each note that it had listed was credited, and those stood behind the watch's. It then left the watch to try each of them again.

**Fix.** A look opens the notes that it lists, and goes on. Their claims are open from then on, so a question waits only for those with its own memo. The watch passes over a note that a look has taken.

**What stays.** The look must still fetch the backlog, once.

**Test.** `a_new_invoice_waits_for_no_attempt_at_other_notes`, in `crates/wallet/tests/wallet/intake.rs`. We did not run it without the fix.
