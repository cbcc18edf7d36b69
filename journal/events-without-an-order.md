# Events without an order

## The problem

Up to 0.4.0 the payment that covered an invoice also completed it, in its own event. Two copies can see two parts either way round, so that event had to wait for the archive's order.
Any place of the archive that a copy could not read, even an empty one, might have come first. So one stalled cell stopped all of a shop's events. Summaries, leases, held lines and closed places
each ended one trigger and left others: [an empty place](bugs/empty-place-stops-events.md), [a restart](bugs/restart-at-onset-stops-events.md), [a sale after one](bugs/clean-restart-then-early-sale.md).

## Options

| Option | Result |
|---|---|
| Events in the order of [the log](one-log.md) | Not built. Each sale would wait for a round trip and a turn, a watch-only server for a copy with the seed, and all for two homes. |
| The covering payment completes it, as each copy sees that | This was 0.3.0, where a failover [delivered twice or never](bugs/invoice-completed-twice-or-never.md). |
| **A separate event says that the invoice is paid** | Chosen. A sum of final payments needs no order, and its id follows from the wallet and the reference. |

The event has the type `matched`, which programs already had to take as a completion. `copying.rs` and the books lost the chronicle, foreseen sums, awaited terms and the wait for payees.

**Cost.** Each sale makes two events, and so two posts to a webhook that takes one at a time. An event now waits for the wallet's fsync before the books', since a payer need not leave its note in an inbox.
A program that read only the first event of a page, as the Go example did, or the `amount` of the completing one, needs a change.

**A wrong guess.** The design had no payment wait at all. A standby would then tell of a deposit before it had read the customer's account, with `"invoice":null`. A wait of 2 s was rejected on paper:
a far standby with 14,000 invoices to read needs longer. So a payment whose terms are lacking is set aside for one whole reading, and no other waits behind it.

## Old invoices

An old completion must keep its id, or a rebuild would have the shop deliver all its old orders again. The old pages' order gives most of them (`terms.rs`).
Upgraded books log the rest: those of 0.1.0 and 0.2.0, whose terms no page has, and any whose payment never reached a page.

They log none where the pages name a payment. A shop knows every payment's id, so that event is safe to repeat. A standby of 0.3.0 often completed an invoice by a `matched` event that the shop never heard,
and logging that would have it deliver again.

Real releases were upgraded with a main server and a standby, and six invoices: paid early, partly early, whole, in parts, half, and not at all. Then came a restore, a watch-only server and rebuilt books.

| Releases before this one | Lists with exactly one completion for each | One id at all five | A shop that hears all five delivers once |
|---|---|---|---|
| 0.1.0; 0.2.0; 0.3.0; 0.4.0; 0.2.0 and 0.4.0 | All | Yes | Yes |
| 0.2.0, 0.3.0 and 0.4.0 | All | No, for the four that were paid before | No, for two that the standby had itself completed under 0.3.0 |

## A watch-only server

It cannot log, so it keeps each credited note until the log has the payment. It asks the inbox for that one note, since a listing grows with all that no copy has cleared.
A repost is sealed anew with random padding. The largest origin and memo leave no room for any, so there the trail's depth, which is only a hint, is drawn at random.

## Cancels in an outage

A server that leads the log proposes at once. Four tests of the page then failed, because a person's cancel was too late although the network was down. Those tests are unchanged:
the page now asks for a reading first (`check_first`), which gives back the round trip that 0.4.0 spent on every id that was not prepared.

## Tests that were replaced

| Old | New |
|---|---|
| `exactly_one_payment_completes_an_invoice_however_often_the_history_is_copied`, `one_event_completes_an_invoice_and_no_money_counts_twice_whenever_it_is_made`, `upgraded_books_and_others_give_an_open_invoice_the_same_events_whenever_it_is_archived` | `one_event_with_one_id_completes_an_invoice_in_whatever_order_a_copy_learns_of_it` |
| `terms_of_the_first_format_that_come_late_complete_the_invoice_unless_their_books_have` | `rebuilt_books_complete_an_old_invoice_under_its_old_id_in_any_order`, `an_invoice_that_earlier_books_completed_is_not_completed_again_whatever_the_log_says` |
| `a_foreseen_invoice_shows_its_money_at_once_and_gets_the_same_events_later` | `an_unknown_past_holds_back_events_but_no_sum_and_no_deposit` |
| `books_that_went_through_each_release_complete_an_invoice_as_restored_ones_do`, which was expected to fail | `a_shop_that_went_through_each_release_delivers_once_although_it_then_hears_restored_books`. It asks less: the two lists still complete under different ids. |
| `a_server_that_is_restored_beside_hidden_terms…`, `a_server_that_is_restored_beside_a_hidden_part…`, `a_store_that_is_rebuilt_beside_hidden_terms…` | `beside_a_stalled_home_every_server_bills_and_tells_of_each_sale_whatever_it_has_been_through` |
| `a_page_in_a_hole_makes_invoices_and_proofs_unknown_and_an_inbox_in_one_does_not` | `with_two_homes_stalled_a_server_tells_of_sales_and_says_that_all_else_is_unknown`, `beside_a_stalled_inbox_a_server_still_knows_which_invoices_and_proofs_it_has` |
| `a_payment_that_is_archived_minutes_late_is_named_by_an_event` | `the_one_event_of_a_payment_whose_payer_lost_its_disk_names_it_at_every_copy` |
| `a_payment_that_ends_in_the_background_is_archived_before_it_is_told` | Only renamed, to `…_is_named_at_another_copy` |
| The tests of `copies.rs`, which compared whole events | They leave out dates, a payment's `invoice` and a completion's `key`, which are now each copy's own. |
| The checker's rule that an id has one `invoice` at every copy | It may be null, but never another's, and each total is the sum of its list. A `sent` event must now always name its payment. |

Three scripts of testers (models) fail in their set-up, because they wait for one event for each payment. Each passes once it counts the completions too.

| Script | The test that holds its promise |
|---|---|
| `complete-misses-new-address` | `a_look_lists_an_address_that_it_learns_of_on_its_way` |
| `invoice-completed-twice-or-never` | `a_copy_that_takes_over_between_two_halves_changes_no_event` |
| `woken-server-misdates-payments` | Those of `crates/wallet/tests/wallet/dates.rs` |
