# `Unfinished` was said of a payment that was not stored

**Found by** an independent tester (a model) of the clients.

**How it showed.** A copy held an order from an outage, and another copy had its id refused. Asked again with `after_refusal`, the first gave `Unfinished`, which promises to go on. Nobody was ever paid.

**Cause.** A request that the id's order does not take waits in memory, as does one behind a cancel. Every time-out was called `Unfinished`. `IdStalled` made the same false promise.

**Fix.** Both are said only if `Wallet::goes_on_with` finds that very request in the store. Otherwise the error is `IdInUse`, which is no refusal, since the earlier order may pay. Storing a second order for one id was not tried: both would have to survive cancels, restarts and backups.

**Test.** `only_a_request_that_is_stored_is_said_to_go_on` and `an_id_in_a_hole_is_unknown_holds_no_coin_and_pays_once_when_that_reopens`.

**Cost.** One more variant of `SendError`. The API's status stays 504.
