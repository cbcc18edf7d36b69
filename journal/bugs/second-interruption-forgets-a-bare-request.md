# A takeover that was interrupted too paid a request again

**Found by** an independent tester (a model) of the last fixes. 0.5.0 has it too.

**How it showed.** A row with a memo was a request without one. Its payout was killed and cancelled, and so was its takeover from the JSON listing. `send` paid the request under an id and a memo of its own, and the repeated takeover paid it again.

**Cause.** [An attempt at a needless refusal](plain-payroll-is-refused-after-a-cancel.md) counted a payment of any memo only for a row that this copy knew as a request with none. The takeover's own notes erased that knowledge.

**Fix.** That attempt is undone, so such a payment always counts. The tester's script and its control pass.

**Test.** `and_so_is_one_that_another_copy_knows`, in `crates/wallet/tests/wallet/requests.rs`, failed under the attempt. No test plays the second interruption itself.

**Cost.** The needless refusal is back.
