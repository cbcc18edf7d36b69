# A node can link a payment to a known address (open)

**Found by** a reviewer (a model) of the promises. The manual had it as a limit, and the seventh promise had been narrowed to fit.

**How it shows.** A node holds the inbox of an address that it knows. When a client posts a note there, the node takes the last transaction that the same client sent it. Among 12 simulated nodes, 17 of 17 such guesses named a payment to that address. Chance gives 5.

**Cause.** A payer writes its spend and posts its note at nearly one moment, from one IP address and transport key. The inbox follows from the address.
Among 40,000 nodes one seldom gets both. But nodes can pool what they see, and anyone can watch spends arrive.

**Test.** `no_node_can_tell_from_its_own_traffic_which_transaction_paid_an_address`, in `lab/probes/tests/privacy.rs`, is expected to fail.

**No fix was built.** Nothing shows that none exists.

| Idea | Why not |
|---|---|
| Post under another transport key | The IP address and the time still match. |
| Post after a random delay | The IP address still matches, and the recipient waits. |
| Relays that mix notes, with cover traffic | It could work, and is a new protocol. |
