# `cancel` made the payment that it was asked to stop

**Found by** an independent tester (a model) of the wallet's commands.

**How it showed.** A `send` was killed after its intent was on disk, and before any node had it. `cancel` said that it was too late, and the recipient had the money.

**Cause.** The cancel woke the stored intent, which raced the refusal for the id's slot, and mostly won.

**Fix.** A stored intent sleeps through a cancel. Once the books show that its id has gone on without it, it is dropped with no message, and its coins are spendable again.
While a cancel has no verdict, whatever meets an intent with that id offers `Void` in all its slots, and a proposal under way switches to that. So the intent is decided only
if each of its slots had accepted it at some member, which Paxos leaves no way to undo.

**Tests.** `cancels::a_cancel_ends_a_stored_proposal_that_no_member_has` and `cancels::a_cancel_stops_a_proposal_that_is_being_repeated` in `crates/wallet`. Before the fix the first
failed on the coin that stayed held: in its first seed the refusal happens to win the race.

**Cost.** Orders that share an intent with a cancelled one start again.
