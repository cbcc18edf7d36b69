# With over 16 pages of unpaid notes, a complete balance lacks a payment

**Found by** an independent tester (a model) of receiving.

**How it showed.** A stranger posted one junk note before each of 20 syncs. An honest note went dormant, and was then paid. `balance` and `sync` both said 0 and complete. A second `sync` brought the money.

**Cause.** A look or a search read at most 16 pages of dormant notes. The pages left out did not count against `complete`. Nor did a page that gave no answer or was in a stalled cell.

**Fix.** The cursor is gone. Every look and search asks after all dormant notes, 16 pages at a time (`claim/dormant.rs`). A silent page fails the look, and a stalled one makes `has_stalled_records`.
A run reads each such page once, and keeps each note's memo and parents. A look then checks each distinct parent, and fetches a note only if none rules it out. It is parked again only if an attempt would change something.
A store in which no claim has ever gone to sleep rereads no page.

**A first form that failed.** It reread every page and opened every note at each look. On real processes, 3,000 dormant notes for one base unit then kept a served wallet's status from being `complete` for a minute of asking.
Part of that was the pacing: a caller who kept asking always started the next look just too late for its own 2 s. Now a caller starts no look after a long rest unless it has time for one like the last.

**Not taken.** Saying "not complete" whenever pages are left out: 17 junk notes would have kept a wallet so for ever.

**Tests.** In `crates/wallet/tests/wallet/dormant.rs`: `nor_do_more_pages_than_are_read_at_once`, `a_page_of_dormant_notes_that_does_not_answer_is_not_passed_over`, and `nor_is_one_in_a_stalled_cell_unless_its_notes_are_all_awake`.
For the first form, `dormant_notes_cost_a_served_wallets_look_one_read_for_each_parent_and_no_page` and `a_caller_who_keeps_asking_gets_a_complete_answer_from_each_look`.

**Cost.** A read for each of their pages in every run, and one for each distinct parent at every sync and balance, after those of the parked notes. Junk whose parent is never spent never ends, so a stranger who pays the tolls can raise that for good.
In virtual time, with round trips of 80 ms, a look takes 1.2 s for 1,500 parents and 2.1 s for 3,000, which is more than `serve` waits for a complete balance, status or list.
[Single invoices do not pay it](waiting-notes-make-invoices-unknown.md).
