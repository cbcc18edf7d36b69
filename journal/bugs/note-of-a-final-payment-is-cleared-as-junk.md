# The note of a payment that became final was cleared as junk

**Found by** an independent tester (a model) of wallets.

**How it showed.** A payer got its settle to three members and burnt its key, and one of the three denied its mark. The shop cleared the note. The marks then spread, and the proof passed.

**Cause.** Five denials show that a settle is not saved yet. They do not show that it never will be.

**Fix.** Under a burn, a note is junk only if all 7 members deny its settle. One that a member speaks for, or is silent about, is kept in the log. It leaves the balance complete.

**Test.** `a_settle_that_is_saved_after_it_was_denied_under_a_burn_is_credited`, in `crates/wallet/tests/wallet/verdicts.rs`.

**Cost.** One more round trip for a note whose key is burnt, or half a second beside a silent member.

**Beyond 256.** One burnt key with one mark gives any number of such notes, so the first fix still cleared a new one while 256 waited. It now [stays in its inbox](../waiting-notes.md). Only further notes of the same payment are cleared.
`no_note_under_a_burn_is_dropped_whichever_copies_meet_it`, in `waiting_notes.rs`, shows it.
