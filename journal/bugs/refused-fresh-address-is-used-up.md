# refused-fresh-address-is-used-up

**Found by** a reviewer (a model), by reading.

**How it showed.** `address --fresh` with too long a memo failed, and used an address up.

**Cause.** It checked the request after it had made the address.

**Fix.** It checks first.

**Test.** `a_refused_request_for_a_fresh_address_uses_none_up` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** None.
