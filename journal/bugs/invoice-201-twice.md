# Two copies both answered 201 for one invoice

**Found by.** An independent tester (a model) of clients' records.

**How it showed.** Two copies got the same request in the same millisecond, and both answered 201.

**Cause.** A server took an invoice for its own if the archived terms were those that it had offered.

**Fix.** Each run of a server puts a nonce after the terms that it offers, and answers 201 only if the archived value has it. Asking whose page won would not do: after a time-out a copy meets its own page as another's.

**Test.** `only_one_of_two_copies_makes_an_invoice_that_both_are_asked_for`.

**Cost.** 16 bytes for each invoice in the archive.
