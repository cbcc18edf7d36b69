# A shop that is restarted early in a stall gets no invoice's event

Fixed in 0.5.0, with [the empty place that stops events](empty-place-stops-events.md). Its test has both kinds of restart. The rest is the account of 0.4.0.

**Found by** an independent tester (a model) of fixes. It is one more trigger of [the empty place that stops events](empty-place-stops-events.md).

**How it shows.** A shop's only server was restarted 6 s into a stall. An invoice that was made and paid afterwards showed `paid`, and had no event until the cell reopened.
That hit 12 of 23 shops after a kill, and 7 of 27 after a clean stop beside a hanging request. Without the restart it hit 0 of 30.

**Cause.** A lease lives in memory until its cell is listed, and a new run cannot write into the stalled place to take another. A clean stop leaves out the place to which a page was still being offered.

**Fix.** A clean stop stores which lines of invoices that page had. The next run archives them again, and then [closes the place](closed-page-was-read-elsewhere.md), since nothing depends on it any more.
A place to which a payout's booking was offered is left out, as no later run offers that again.
In two runs of the tester's script, 0 of 29 paid shops were then silent after a clean stop, and 16 of 25 after a kill.

**An attempt that failed** closed the place only if no later one was unread. Beside a stalled flag, a place far ahead of the last page can be. One of 20 shops stayed silent with it.

**Rejected on paper.** Giving the place up as empty. The page may have been decided, and another copy may have made events of it while the server was stopped.

**After a kill** the store cannot be told from a backup of a server that went on, so [no rule helps](empty-place-stops-events.md#what-040-left-open).

**Tests.** `a_server_that_is_stopped_while_its_page_hangs_in_a_stall_tells_of_that_sale`, and against wrong events `a_server_closes_no_place_whose_page_another_copy_has_followed`.
After a kill the store is that of `a_server_that_lay_dead_when_a_stall_began_tells_of_a_new_sale`, which is expected to fail.

**Cost.** The next run writes a few empty pages first, and has `has_stalled_records` until it has archived those lines.
