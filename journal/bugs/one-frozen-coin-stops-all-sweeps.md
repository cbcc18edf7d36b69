# One frozen coin stopped all sweeps

**Found by** an independent tester (a model).

**How it showed.** A sweep that was due between a stall and its listing waited for good, and no other could take its money. Later income then went to it, down to nothing spendable (stuck-sweep-takes-later-income).

**Cause.** A waiting sweep kept its amount.

**Fix.** It is refused once its coins are frozen, and the next one counts anew. See [one count of all](../one-count-of-all.md).

**Test.** `a_sweep_that_needs_a_coin_which_then_freezes_is_refused_and_the_next_takes_the_rest`.

**Cost.** One refusal in the log.
