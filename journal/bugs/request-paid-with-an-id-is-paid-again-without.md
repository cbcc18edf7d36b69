# request-paid-with-an-id-is-paid-again-without

**Found by** an independent tester (a model) of wallets.

**How it showed.** `send REQUEST --id X` and then `send REQUEST` paid twice. So did a plain `send` after a payout's row.

**Cause.** Only the request's own id guarded it, and another id left that unused.

**Fix.** An order under a request's id is refused if the history has its address, amount and memo under an id that is no request's. It waits for such a payment that is under way, and takes back its proposal if the log brings one. An expired request is told as paid too. The page offers a second payment. The rule is in `order/requests.rs`, and not in the fold, where old logs would change their meaning.

**Test.** All of `crates/wallet/tests/wallet/requests.rs`, and `a_story_ends_alike_by_command_library_and_api` in `crates/thistle/tests/commands/front_ends.rs`.

**Cost.** No round trip. A wallet that pays a request indexes its history once, at two rows for each payment sent.

**What remains.** The log does not say what a payment was for. So an equal payment that was not meant for the request refuses it too, until it is given an id. A request with no memo matches any memo. A copy that runs 0.5.0 does not check.

**Considered.** Closing the request's id beside the payment. That is a second record, which a kill can part from the first, and it misses all that is paid already.
