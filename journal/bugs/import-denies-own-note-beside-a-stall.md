# `import` denied a good note beside a stalled cell

**Found by** an independent tester (a model) of the library, the page and proofs.

**How it showed.** A backup was handed a note for a fresh address whose page was hidden. It said that the note was for another wallet.

**Cause.** The copy [did not know the address](new-payments-never-reach-hidden-address.md).

**Fix.** The same: `import` also tries every address that an unread place may have given out.

**Test.** `a_copy_that_lacks_a_page_takes_a_note_for_its_address_and_does_not_pass_verify`.

**Cost.** Two more tries for each unread place.
