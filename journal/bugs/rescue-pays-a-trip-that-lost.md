# A rescue paid a trip that had lost

**Found by** reading. No release had it.

**How it showed.** A desk submits a signed plan, which reaches only one home. Through the other two, another copy cancels its id, or pays its rows with income that only they record.
Those two freeze. A rescue from the words or from an older folder then paid the plan, so the rows were paid twice.
A report also counted a trip's money once for each step of its tree: 900 units showed as 2,000.

**Cause.** [The fix for intents](older-folder-rescues-a-lost-payment.md) noted a proposal where an `Intent` is folded, and a `Signed` comes another way. Trips had been left out on purpose, since their signatures exist.
But a signature shows only what the signer would allow, and nothing of what the log decided.

**Fix.** The note is made where both kinds are committed. So a transaction that was first folded in the rescue is finished only if one of its own coins has signed it on the network, and is otherwise taken back.
So are the descendants of one that is taken back. A coin whose parent is not final is forgotten, and comes back if that parent is finished. It is in no sum of the report.

| Rule for a trip that was sent in part | Fails |
|---|---|
| Finish all of it if any transaction is on the network, since desks send only what is decided | Equal coins give equal merges, and equal totals an equal split. So a trip that lost can share those with the winner, and its cancelled rows would be paid |
| **Each transaction stands alone** | The unsent rest of a decided trip is not paid from the words. Its ids are in `unknown_orders` |

A folder that had folded the trip before its rescue knows it to be decided, and finishes it, each transaction after its parents.
A folder that has followed a trip's spends also learns its ids if the homes return, as it did for an intent.

**Cost.** A sweep signs coins whose other signatures are in the signed file. If a desk sends those before the sweep is final, they burn. That is a false word that no other copy runs. Afterwards they pay nothing and undo nothing.

**Tests.** `crates/wallet/tests/wallet/desks/rescues.rs`. All but `a_folder_that_knows_a_trip_to_be_decided_finishes_it` failed without the fix.
