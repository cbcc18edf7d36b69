# The page said "Sent" for a payment that never reached the wallet

**Found by** an independent tester (a model) of the clients.

**How it showed.** A request that had been paid was pasted again, and a proxy lost that payment. The page said "Sent 20 tokens."

**Cause.** All payments of a request share one id. The page took that id's receipt for its own attempt's.

**Fix.** The page asks whether a request has paid before it sends. A request's receipt that comes second hand, by a lookup, a repeat or a late cancel, says only that the request has been paid once.

**Test.** `page_outcomes::another_payment_of_a_request_is_not_taken_for_one_that_was_lost`.

**Cost.** One lookup before a request is paid, which takes 2 s in an outage. A request that waited through an outage ends with the vaguer words, and the history has the rest.
