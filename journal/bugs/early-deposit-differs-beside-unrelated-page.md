# Copies differed on a deposit that came before its account, if an earlier page was hidden

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it showed.** A deposit is paid, and then its invoice with no amount is made. A copy is restored while a stalled cell hides some earlier page. The first copy has `received` with no `invoice`, and a `matched`.
The restored one had the same id with an invoice, and never a `matched`.

**Cause.** `review_held`, in `held.rs`, put such terms first even when nothing said that they were made first. It came with [the fix of a missed deposit](deposit-never-credited.md).
That fix also reversed the assertion that caught this, in `a_copy_that_lacks_a_page_holds_back_only_payments_whose_terms_it_lacks`.

**Fix.** [Held lines are never reordered](overpaid-beside-a-stall.md), and go in only when no unread page can precede them.

**Test.** `a_deposit_stays_before_its_account_although_a_hole_hid_an_earlier_page`. The reversed assertion again wants the payment before its terms.

**Cost.** That of the same fix.
