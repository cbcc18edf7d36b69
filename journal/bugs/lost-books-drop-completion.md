# Rebuilt books dropped a `matched` event, and changed another

**Found by.** An independent tester (a model) of shops.

**How it showed.** A payment had come before its invoice. After the books were lost, its `received` event completed the invoice, under the old id. A receiver that had not yet taken the `matched` event never delivered.

**Cause.** A rebuild put each invoice into the books ahead of its payments, whichever had come first.

**Fix.** A rebuild replays the chronicle. See [invoice-completed-twice-or-never](invoice-completed-twice-or-never.md), also for the cost.

**Test.** `rebuilt_books_and_a_restore_give_the_events_that_were_given_before`.
