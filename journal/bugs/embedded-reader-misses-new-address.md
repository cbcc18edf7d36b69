# An embedded wallet was ten minutes late with a payment to a new address

**Found by** an independent tester (a model) of the clients, as a lead that a test then confirmed.

**How it showed.** A watch-only `receipts` reader did not get a final payment to an address that the wallet with the seed had just made. The reference promises each as it becomes final.

**Cause.** Only the archive tells of another copy's addresses. A server reads it every 5 s, and an embedded wallet did so every 10 minutes.

**Fix.** An open handle reads it every 5 s.

**Test.** `a_watch_only_reader_sees_a_payment_to_an_address_that_is_newer_than_it`.

**Cost.** One reading every 5 s while idle.
