# Three restarts beside two liars lose a ticket (open)

**Found by** reading: trustees keep [escrows](../draw-escrow.md) only in memory. 66 real joins under restarts, with no liars, lost nothing.

**How it shows.** A joiner dies as it writes its draw, which only two liars get. Three honest trustees restart within a second, and forget the escrow. The other two have too few shares to write the draw. Later four holders retire, and a liar offers the draw as a record to copy. It is saved with one honest holder left, so it never opens, and the join waits for ever.

**Cause.** The joiner sends its draw once the trustees have taken the escrow, but their promise is not durable. A restarted trustee also refuses the others' relays, since its stamp is of another run's clock.

**Tests,** in `crates/join/tests/join/escrows.rs`. `a_draw_that_restarted_trustees_forgot_costs_no_ticket_when_liars_offer_it_stale` is expected to fail. The ticket survives two restarts, and liars that use the draw to burn its replacement.

**Fix to try.** None was built. A trustee could store the escrow and its own share before it answers, and relay them after a restart. The deadlines then need a new argument: a trustee that returns late cannot tell how late, and must not write a draw that has been replaced.
