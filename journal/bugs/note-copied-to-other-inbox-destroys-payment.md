# A copy of a note in another inbox destroyed the payment

**Found by** an independent tester (a model) of the money rules.

**How it showed.** A note waited for its payer. One node posted a copy to another address of the same wallet. The payer then paid, and the recipient never got the money, even after a restore.

**Cause.** Claims were filed by the note alone. The parked claim was opened with the other address's key, read as rubbish, and cleared from its own inbox.

**Fix.** A claim is a note and an address, in the store and in all that a run remembers. The copy is another claim, and ends alone. Notes of a later version, which no key opens, are kept for each address.

**Tests.** `a_copy_of_a_note_in_another_inbox_ends_only_the_copy` and `a_note_of_a_later_version_is_kept_for_each_address_that_got_it`, in `crates/wallet/tests/wallet/ending_notes.rs`.

**Cost.** An older store's claims are filed anew when it is first opened.
