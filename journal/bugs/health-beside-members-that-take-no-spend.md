# `health` takes a liar that answers only it for a working member

**Open. Found by** reading.

**How it shows.** Three members of a group answer everything but spends. No payment passes there, and `health` is well. Two such liars beside one lost member do the same. It takes three faults, which is beyond the premise.

**Why no question helps.** The idea was to ask as a wallet does. But a liar can answer every read, and refuse every invalid write as an honest member would. Only a valid spend tells them apart, and `health` holds no money.
Neighbours cannot tell either, since the liar copies their marks. A [served wallet](../../docs/monitoring.md#a-served-wallet) does hold money, and is not well once a payment waits.

**Test.** `three_members_that_answer_all_but_spends_are_not_well` is expected to fail.
