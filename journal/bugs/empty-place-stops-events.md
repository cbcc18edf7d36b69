# A stalled cell with an empty place of the archive stops all of a shop's events

Fixed in 0.5.0: [events wait for no order](../events-without-an-order.md). The test is `beside_a_stalled_home_every_server_bills_and_tells_of_each_sale_whatever_it_has_been_through`, in `lab/thistle-lab/tests/shop/holes.rs`. The rest is the account of 0.4.0.

It came with [the fix of events that differed beside a stall](overpaid-beside-a-stall.md).

**Found by** an independent tester (a model) of that fix, on real processes.

**How it showed.** A shop has one server, which was restarted after its last page. A cell stalls. A new invoice is made and paid in full. It showed `paid`, but had no event until the cell reopened.
With a fifth of the addresses stalled, 4 of 14 such shops were silent, and 2 of 32 that were never restarted.

**Cause.** A lease died with its run and covered one place. Any other stalled place is unread, and nobody can summarise an empty one, so every invoice waited.

**Fix.** The server now knows that such a place is empty (`leases.rs`). Nothing is guessed.

- A run that stops cleanly stores which leased places it never used. That stays true in any copy of the folder, unlike a lease that could still be used.
- A shop's server that starts without such places, as after a kill, takes a new lease at once.
- A lease runs on until the next place in the other half of the space, so one cell cannot hide both its start and the place after it.
- A later fix has any server take a lease at its start if nobody has one (`lease_next_place`), so a new shop has one before its first invoice. A standby that finds a lease leaves it.

The tester also found that the earlier fix had loosened tests. A summary now tells terms from payments, and has a hash of what events take from the terms. Terms that are made again with the same amount
stand in for hidden ones, at their place. That puts back three tests' events during a stall: see [the list](../loosened-tests.md).

**Tests.** In `hidden_pages.rs`: `a_server_that_was_killed_before_a_stall…`, `a_server_that_was_stopped_when_a_stall_began…`, `a_server_tells_of_a_new_sale_although_one_cell_has_its_next_two_places`,
`a_new_shop_tells_of_its_first_sale` and `a_standby_that_starts_takes_no_lease_from_the_server`.
Against wrong events: `another_copy_leaves_every_place_empty…`, `a_backup_of_a_running_server_closes_no_place…` and `a_late_summary_puts_terms_that_were_made_again…`.

**Cost.** Another copy or run that follows a server writes two empty pages on average, not one, each a lasting slot and a round trip or two. A start after a kill writes three, without being asked, and a start that finds no lease writes one.
A summary takes 4 bytes more, and 8 more for each invoice that is made.

## What 0.4.0 left open

The place is still unread, and all events wait, if no run that can answer for it has leased it:

- the server lay killed when the stall began, or was restored since;
- the server [was killed](restart-at-onset-stops-events.md) before the cell was listed;
- the server's [first page since a clean restart](clean-restart-then-early-sale.md) was written after the stall began, and before the cell was listed;
- the last page is from an earlier release's server or another copy that is gone, or a command has written since the server last started;
- the server first started after the stall began;
- the server was restored [beside a stalled flag](writer-closes-a-hidden-page.md);
- the last page closed places in one stalled cell, and so leased none, and a second cell stalls.

`a_server_that_lay_dead_when_a_stall_began_tells_of_a_new_sale` is expected to fail.

**Why no rule of order helps.** Take a store whose run leased a place and was killed. In one case the place is empty. In the other the store is a backup, and the run went on: it archived an invoice and its payment there, and told its shop.
The store and all that can be read are the same in both. Now the same reference is made, and paid in full. In the first case that payment must complete it, and in the second it must not.
A later page could declare that the skipped place does not precede it, but the first event has been told, and events never change. With only an early part on the hidden page, the two copies would differ on `received` as well.
So it does not help that the place was passed before the terms were archived: references are the shop's, and can come twice.

The same holds for a restored copy beside a last page that has no summary, which is why two tests and the manual's promise of no wait stay weaker.

**Not tried.** Telling no event until its page is also noted in other cells. That would end the doubt, but adds a write and a round trip to each event, and needs a rule for when those cells stall too.
