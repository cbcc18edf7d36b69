# With over 16 pages of unpaid notes, a complete balance lacks a payment

**Found by** an independent tester (a model) of receiving.

**How it showed.** A stranger posted one junk note before each of 20 syncs. An honest note went dormant, and was then paid. `balance` and `sync` both said 0 and complete. A second `sync` brought the money.

**Cause.** A look or a search read at most 16 pages of dormant notes. The pages left out did not count against `complete`. Nor did a page that gave no answer or was in a stalled cell.

**Fix.** The cursor is gone. Every look and search asks after all dormant notes, 16 pages at a time (`claim/dormant.rs`). A silent page fails the look, and a stalled one makes `has_stalled_records`.
Asking only reads: a note is parked again only if an attempt would change something. A store in which no claim has ever gone to sleep rereads no page, and a run rereads only pages that it knows to have a dormant note.

**Not taken.** Saying "not complete" whenever pages are left out: 17 junk notes would have kept a wallet so for ever.

**Tests.** In `crates/wallet/tests/wallet/dormant.rs`: `nor_do_more_pages_than_are_read_at_once`, `a_page_of_dormant_notes_that_does_not_answer_is_not_passed_over`, and `nor_is_one_in_a_stalled_cell_unless_its_notes_are_all_awake`.

**Cost.** A read for each dormant note and each of their pages, at every sync and balance, after those of the parked notes. Junk whose parent is never spent never ends, so a stranger who pays the tolls can raise that for good.
[Single invoices do not pay it](waiting-notes-make-invoices-unknown.md).
