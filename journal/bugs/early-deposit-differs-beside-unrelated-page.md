# Copies differ on a deposit that came before its account, if an earlier page was hidden

This is open. No fix has been tried, and it has no test yet.

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it shows.** A deposit is paid, and then its invoice with no amount is made. A copy is restored while a stalled cell hides some earlier page. The first copy has `received` with no `invoice`, and a `matched`.
The restored one has the same id with an invoice, and never a `matched`.

**Cause.** `review_held`, in `held.rs`, puts such terms first even when nothing says that they were made first. It came with [the fix of events' order](stalled-page-reorders-events.md), whose bug was worse.
That fix also reversed the assertion that caught this, in `a_copy_that_lacks_a_page_holds_back_only_payments_whose_terms_it_lacks`, which must be put back.
