# A `send` that was typed at the signer paid later, beside its trip

**Found by** an independent tester (a model).

**How it showed.** It exited 3, and the payment was made by a trip. When that folder went online, `sync` paid it again.

**Cause.** `send` stores its order before it asks the network, and `sign` read no such order.

**Fix.** A folder with no history stores no order until it has reached the network. In any other, `sign` refuses a row with the address and amount of an unfinished `send`, unless the ids are the same.

**Test.** In `crates/thistle/tests/commands/signing.rs`, `a_send_at_a_signer_with_no_network_is_not_paid_beside_a_trip`.

**Cost.** The first `send` of a folder that has never synced does not go on by itself after an outage.
