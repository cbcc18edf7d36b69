# `verify` passed a wallet whose coins were hidden

**Found by** an independent tester (a model) of the library, the page and proofs.

**How it showed.** A wallet was restored beside a stalled cell that held its page. `verify --to-genesis` checked no coin, and exited 0.

**Cause.** It did not ask whether its sync had found everything.

**Fix.** It still checks the coins that it has, and exits 1 unless the balance is complete. It names a stalled cell as `history` does.

**Test.** `a_copy_that_lacks_a_page_takes_a_note_for_its_address_and_does_not_pass_verify`.

**Cost.** No wallet with `has_stalled_records` passes until the cell reopens.
