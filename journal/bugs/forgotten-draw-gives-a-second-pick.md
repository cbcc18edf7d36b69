# A joiner with one liar could have its saved draw forgotten, and draw again

**Found by** an independent reviewer (a model) of [the waiver](ticket-lost-to-liars.md#the-waiver), in the simulator. It was not shown on real processes. Release 0.4.0 has it too.

**Cause.** Members forgot [orphans](ticket-lost-when-its-only-holder-returns.md), and did not copy them. But a liar's dealing may name any holders. With one retired seat that answers whom it likes, a joiner chose for each member
whether its draw was an orphan. There were two ways, and each worked on 6 seeds of 6:

- A member vouched, a holder revealed its share, and the member then forgot its mark on denials that were 2.6 s old.
- A slow member passed over a draw that was saved in its own view, with the words for it. It later helped to rule that the draw was unsaved.

The second draw had the same honest secrets, so the joiner could try positions offline. Aimed seats capture a group.

**Fix.** Both rules are deleted. An orphan still gets no first-hand mark, on which only its joiner's ticket rests. The joiner waives the key, and draws with its second.

**Tests.** The simulator's `passed-over` and `forgotten-mark`. `a_draw_whose_only_member_returns_after_its_holders_have_gone_is_replaced` is unchanged.

**Cost.** A ticket outlives one orphan, where it outlived any number. Each takes [more faults than a draw bears](../../docs/tickets.md#limits).
