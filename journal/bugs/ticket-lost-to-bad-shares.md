# A liar's bad shares could keep a paid draw shut

**Found by** the draw's designer (a model), by [argument](../draw.md#what-is-left), and shown on the virtual network.

**How it showed.** A liar's dealing gave 2 honest members bad shares, and still got 5 approvals. One of the other 3 retired, the liars fell silent, and the draw could be neither opened nor replaced.

**Cause.** The joiner counted approvals, and ignored disapprovals because liars can make them up.

**Fix.** Of a member that disapproves and its dealer, one lies. The joiner leaves a dealing out if some choice of 2 liars explains all disputes, and has that dealer cheating an honest member. So every cheat goes.
A liar that accuses too many gives itself away, so at least 3 honest dealings stay. With `f` above 2 too few may stay, and then the joiner goes by approvals alone.

**Tests.** `a_liar_that_cheats_two_holders_cannot_keep_a_draw_shut_when_a_third_retires`, in `crates/join/tests/join/churn.rs`, and the search in `crates/join/src/disputes.rs`.

**Cost.** Two liars can bring a draw down to 3 dealings, where they could bring it to 5. It then goes stale when one dealer leaves before it is written, and is replaced.

**What is left.** A liar can still cheat honest members whose answers come over 0.4 s after the fifth. With them, the group has more than 2 faults. A draw is now [approved again](../draw-escrow.md) just before it is sent,
so the third member must also go in the minute after that. `nor_if_those_two_were_too_slow_to_disapprove` has it go earlier.

| Attempt, on paper | Outcome |
|---|---|
| Leave out a dealing that anyone has disapproved | The liars disapprove every honest one, and no join ends. |
| Have the dealer publish a share on a signed complaint | It needs another round, and slow members never complain either. |
| Members mark a draw only if their own shares are good | The other honest members have recorded it by then, and that blocks its replacement. |
| Publicly verifiable sharing | It would cover slow members too. It needs new cryptography and new forms of draw and admission. |
