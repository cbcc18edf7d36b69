# A copy that was restored beside a stalled cell had old invoices delivered again

**Found by.** The rule `delivery` of `checks/user`, in `early-ids-evictions` with seed 2.

**How it showed.** Served copies were restored during an even split of 55 s. A shop that skips known ids then delivered three old invoices a second time.

**Cause.** The copies passed over pages in listed cells. Where such a page had an invoice's terms, they made events of its payments with `"invoice":null`. When the cell reopened, the terms looked
younger than the payments, so a `matched` event completed the invoice. No other copy had that id, so the shop did not skip it.

**Fix.** A payment with an invoice's memo stays out of the chronicle while the copy lacks those terms and an earlier place is unread (now `held.rs`). It goes in, in the order of the pages, once some page gives the terms or
no earlier place is unread. A payment whose terms are known never waits, so a copy beside a dead cell still bills and is paid.

**Tests.** `a_restored_copy_puts_no_payment_before_terms_that_a_hole_hid`, `a_copy_that_lacks_a_page_holds_back_only_payments_whose_terms_it_lacks` and `a_payment_waits_no_longer_for_a_place_that_reopens_empty`.
On real processes, `a_server_that_is_restored_beside_hidden_terms_completes_their_invoice_with_the_same_event`.

**Cost.** Beside a cell that never reopens, such a payment has no event until its invoice is made. The balance and the wallet's history have it. The wallet's store has one more table.

**Rejected on paper.**

- Holding back all that other copies wrote after an unread page. Beside a dead cell a restored shop would lose every later invoice, and a standby would never hear of its primary's.
- Having each page say what its writer concluded. Every writer, also the command line, would have to keep invoices' totals, older pages say nothing, and a writer may lack a page itself.
- Holding a payment back although its invoice is made again. The new invoice would ask the customer for money that has come.

**What it left,** all fixed since. [Hidden payments could still move the flag](stalled-page-reorders-events.md). With the fix, one run of `early-ids-evictions` with seed 2 had no `delivery` violation and 12 of `event_meaning`:
in six invoices a restored copy read the first part last, and flagged it. The shop knew all those ids.
Hidden terms still delivered twice [if a store was rebuilt](rebuilt-store-delivers-twice.md), and the fix could make a watcher [hold a payment for good](watcher-holds-payment-for-good.md).
