# One payment completed two invoices

**Found by** an independent tester (a model) of the money rules.

**How it showed.** A payer chose a key of note version 1, and posted two notes for it with different memos. Two served copies each took one, and each called an invoice paid.

**Cause.** Such a key binds no memo, and each copy kept the memo that it met first.

**Fix.** No copy credits such a payment from its note. It offers the payment to the archive, and credits it as the first page has it. So the archive binds the memo before anything shows it.

**Not taken.** Refusing version 1, or dropping its memo. Nothing tells a new note from one that 0.2.0 left uncollected or unposted, so either would lose old payments or their invoices.

**Test.** `an_old_seed_gives_such_a_key_one_memo_on_every_copy` in `crates/wallet/tests/wallet/ending_notes.rs`.

**Cost.** A payment of version 1 waits for a page: one or two round trips, or as long as the archive is out of reach. Until then a watch-only copy is not complete.
