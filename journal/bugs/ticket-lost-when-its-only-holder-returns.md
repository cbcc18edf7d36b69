# A ticket was lost when the only member with its draw returned

**Found by** an independent tester (a model) of the documented limits. The manual named the case.

**How it showed.** The draw reached one member, which crashed with the joiner. Five holders retired, and the member returned. The join then waited for ever at "opening the draw".

**Cause.** The group copied the lone record and saved it, since it had once been fair. Nobody could open it, and a saved draw is never replaced.

**Fix.** An unopened draw of which some secret has fewer than 3 holders that are in the roster, or still answer, is an orphan. It gets no first-hand mark. A sealed member copies it only on 3 words, since its seal brought it all that was saved before.
Whoever holds it asks the group, and forgets it on 5 denials. The joiner then finds the key unsigned, and draws again.

**An attempt that failed.** At first only the roster counted. The simulator's `forgotten-dealers` then failed: holders that are retiring have left the roster, but are held back for this very draw.
So a member now asks those that have left, and gives them 3 s before it forgets anything.

**Rejected on paper.** Replacing a *saved* draw whose holders have gone: a joiner with one colluding dealer can make a draw that only it can open, and would get a free second pick. A new draw key for each attempt, as the tester
proposed, needs a new kind of parent check, and a new form of ticket and admission.

**Test.** `a_draw_whose_only_member_returns_after_its_holders_have_gone_is_replaced`, in `crates/join/tests/join/churn.rs`.

**Cost.** This is the one case in which a member forgets a mark. Suppose that 5 holders vanish at once, between a draw's save and its opening, and that only 3 honest members had marked it. Two liars could then keep
the marks from the next group, and a joiner that had seen a share could draw again. No money is involved. I have not modelled this.

That was [a real hole](forgotten-draw-gives-a-second-pick.md). Members now keep and copy an orphan like any record, and its joiner waives it.
