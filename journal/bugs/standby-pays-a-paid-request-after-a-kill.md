# standby-pays-a-paid-request-after-a-kill

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A server was killed while it paid a request in a batch. A standby that believed that it had the turn then paid the request under its own id, and finished the batch too.

**Cause.** The standby adopted the other's open intent, and put its own into the very head that decided that. So the wallet withdrew its own too late.

**Fix.** A new leader proposes nothing until it has folded what it adopted. So every check that a proposer makes sees all earlier entries.

**Test.** `a_copy_that_has_lost_its_turn_pays_no_request_that_a_killed_one_has_begun_to_pay` in `crates/wallet/tests/wallet/requests.rs`, which kills the first at each of its messages.

**Cost.** One more round trip for an entry that was queued before its copy won the turn, if the last leader left entries open. A payment that waits for the turn had that already.
