# "Try again" paid what another tab had paid

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A send never reached the server, and the payment was made in a new tab. The old tab said "Trying again cannot pay twice", and did.

**Cause.** Only a first send looked for an equal payment. A retry relied on its id, and the new tab had another.

**Fix.** An attempt notes the wallet's time of the last payment sent before it, and the equal orders that were waiting. A retry looks in the orders and the
history for any other equal payment, and asks if it finds one. An attempt that 0.5.0 stored has no such note, so it asks about any equal payment.

**What it cannot see.** Another copy's payment that this copy has yet to learn of, and one that arrives between the look and the send.

**Test.** `page_repeats::trying_again_asks_if_an_equal_payment_was_made_meanwhile`.

**Cost.** A send makes one more request to the wallet, beside three others. A retry makes three more, in turn, and one for each further 1,000 events.
