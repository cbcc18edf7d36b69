# The audit counts a coin as unspent that a burn has stranded (open)

**Found by** a reviewer (a model), by reading. A scripted network then showed it.

**How it shows.** One input of a transaction is saved, and another burns before it is. The first can never be spent again, yet the audit has it in `unspent`, as `unfinished`, and not in `burnt`. The verdict is right.

**Cause.** The tally looks only at a coin's own key and its parents.

**A fix, not built.** Where the first input is saved, the cache has the other inputs. Where that one is burnt, only its burn proof names the transaction, and the cache drops the proof.
Keeping it is not enough: anybody can sign a stranger's transaction id with a key of their own. The audit must also read the burnt key's unsaved spend, which its group may not hold.

**Test.** `a_coin_that_was_spent_together_with_a_burnt_one_is_destroyed` is marked as expected to fail.
