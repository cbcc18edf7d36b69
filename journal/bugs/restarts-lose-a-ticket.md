# Three restarts beside two liars lose a ticket

**Found by** reading: trustees kept [escrows](../draw-escrow.md) only in memory. 66 real joins under restarts, with no liars, lost nothing.

**How it showed.** A joiner dies as it writes its draw, which only two liars get. Three honest trustees restart within a second, and forget the escrow. The other two have too few shares to write the draw. Later four holders retire, and a liar offers the draw as a record to copy. It is saved with one honest holder left, so it never opens, and the join waits for ever.

**Causes.** A trustee's promise was not durable. And a restarted trustee refused the others' relays, since its stamp was of another run's clock.

**Fix.** No message changes.

1. A stamp's clock is the machine's uptime, behind a secret offset. So a restart of the process moves no deadline.
2. A trustee syncs an escrow before it says "taken". At its next start it acts as if it were shown the escrow just then. Liars could have done that, so the deadlines' argument stands.
3. If it is too late by then, or has rebooted and cannot tell, it asks the others whether they took the escrow. It gives up its share once 5 did, itself included. It asks for an hour, and a trustee remembers for a day, or until the draw's key has a record.

Rule 3 is never the first to leak a draw with under three crashes. Three of those 5 are honest and took the escrow in time. Either one of them relayed its share, and two liars have the draw already, or all three went down within a second of taking it. And 5 takers are all that the joiner itself waits for.

**Tests,** in `crates/join/tests/join/escrows.rs`: `a_draw_whose_trustees_restart_costs_no_ticket_when_liars_offer_it_stale`, the three after it, `a_restart_moves_no_deadline` and the two after that.

**Cost.** Each trustee writes and later deletes one row of a few KB for a join, and the join waits for one more sync.
Rule 3 can write a draw late, in the moment in which its joiner writes a replacement. The key is then burnt, and the join needs its [waiver](../draw-pardon.md).

**Not built.**

| Idea | Why not |
|---|---|
| Relay a stored share after any downtime | Two liars show the escrow to one trustee. Its one crash then hands them the draw. |
| Measure a reboot by the wall clock | A machine with no battery resumes its clock where it stopped, so the same happens. |
| A late trustee that is shown two shares records the draw itself, if no holder has gone | After one reboot at any time, liars that step out and return could time that to burn the replacement. |
| The joiner waits for all 7 takers | It passes the test below and saves no ticket: the first relay gives liars the draw anyway. |

**What that left.** Beside two liars, three honest trustees reboot, or are down or cut off for over 12 s, and **one of them had not taken the escrow.** The liars then deny the fifth word that rule 3 needs.
`a_draw_that_one_of_three_rebooted_trustees_never_took_costs_no_ticket_when_liars_offer_it_stale` was expected to fail. It is this bug's first test, with reboots for its restarts.

Nothing stored can close that. A trustee that rebooted before it took the escrow sees two members relay two shares, under a stamp that it cannot date. It sees just the same when two liars replay a lapsed escrow, and must then keep its share.

**Second fix.** A member marked a copied draw while any 3 holders were there, and 2 of those may lie. At a ticket's first key it now needs 5. With fewer, the draw is refused, and its joiner takes the [waiver or the pardon](../draw-pardon.md). That test now passes, with a new draw.

The plan was to give no stale draw a first-hand mark. But a draw is stale as soon as 3 holders ask to retire, although they wait to open it, and the script `forgotten-dealers` rests on that. And a second key has no waiver, so its draw could be neither finished nor replaced.

**Cost.** A draw with 3 or 4 honest holders left used to be finished. It is now replaced, or pardoned after 2 minutes.
At a second key 3 holders still do. So a ticket can be lost this way only if its first key was waived, and the same faults then strike its second draw.

**What the second fix broke.** An independent tester (a model) left a draw with one or two marks, and four honest holders. Two members were silent. The markers acknowledged it and the others refused it, so it had a majority for neither, and its joiner wrote it for ever.
The joiner now also gives up a first draw that it cannot save, once it has seen for 15 s that the draw is stale in the present group. The tests are `a_draw_with_one_mark_and_four_holders_costs_no_ticket` and the two after it.
