# The audit counts a coin as unspent that a burn has stranded

**Found by** a reviewer (a model), by reading. A scripted network then showed it.

**How it shows.** One input of a transaction is saved, and another burns before it is. The first can never be spent again, yet the audit has it in `unspent`, as `unfinished`, and not in `burnt`. The verdict is right.

**Cause.** The tally looks only at a coin's own key and its parents.

**Fix.** The tally sums unfinished coins by transaction, and calls them burnt if that has a burnt input with no settle. Where the first input is saved, the cache has the inputs. Otherwise the audit asks the groups of burnt keys for the spends that they hold.

**What no audit can see.** Only the first input's spend lists the others. If the members that answer hold only its rival, the coin looks like one whose transaction is still under way, and stays `unfinished`.

**Rejected.** Taking the ids in a burn proof: anybody can sign a stranger's transaction id with a key of their own.

**Test.** `a_coin_that_was_spent_together_with_a_burnt_one_is_destroyed`.

**Cost.** One more read of each burnt key, in an audit that met an unfinished transaction.
