# A rescue exited 0 with a payee untold

**Found by** an independent tester (a model).

**How it showed.** A server died between a payment's decision and its notes, and stalls then took both inboxes of some payees. The rescue made the payment final, told the others, and exited 0 with an empty report.

**Cause.** The report counted only inputs, and a final payment has none left.

**Fix.** The report lists every payment that has not ended in `open_orders`, and each payee without a note in `untold`, with that note. Either gives exit 3.

**Test.** `a_payee_whose_inboxes_take_no_note_is_named_with_a_note`, in `crates/wallet/tests/wallet/rescues/reports.rs`.
