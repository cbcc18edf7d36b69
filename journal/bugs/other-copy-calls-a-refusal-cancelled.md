# other-copy-calls-a-refusal-cancelled

**Found by** reading, during the fixes to refused ids.

**How it showed.** One server refused a payment as `insufficient_funds`. Another copy answered its repeat with `cancelled`, though nobody had cancelled it.

**Cause.** The log held no reasons.

**Fix.** An attachment with the reason goes ahead of the refusal, under the name of its nonce. Release 0.5.0 ignores it. What that release refused, or read before its upgrade, is still "cancelled or refused" at other copies.

**Test.** `a_copy_that_did_not_give_a_refusal_does_not_call_it_a_cancel` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** About 50 bytes of log in the refusal's head, and four rows at each copy.

**Considered.** A new kind of record would stop copies of 0.5.0. The nonce has no room for the amounts.

**What was left.** The reason that 0.5.0 never logged cannot be had, and for a request's id that release logs a cancel and a refusal alike. The message says "cancelled or refused", and only the code is too narrow.
Each other code of a 422 names a reason, so it would be a guess. A new one would break programs: the schema of 0.5.0 lists the codes, and its page tells any other as an unknown outcome, where this one is a certain refusal.

**Second fix.** The code `cancelled` is defined as "stopped", and the answer has `reason_known: false` whenever the wallet cannot tell a cancel from a refusal. Programs that do not read the field go on as before.

`a_refusal_that_was_logged_without_its_reason_is_not_called_a_cancel` in `crates/teller/src/payments.rs` was expected to fail, and now requires the field.
