# The page promised to send a payment that was being cancelled

**Found by** an independent tester (a model) of the clients, as a lead that a test then confirmed.

**How it showed.** While a cancel waited for the network, the page said "sends it as soon as it can". The same request, pasted again, was cleared from the form as "waiting already", and was never paid.

**Cause.** The page treated all listed orders alike. The wallet listed one whose id is in a stalled cell as `stalled`, even after a cancel.

**Fix.** An order with a pending cancel always waits for its `refusal`. The page says so, and keeps a request in the form that it could not send.

**Test.** `a_request_that_is_being_cancelled_is_not_said_to_be_on_its_way` and `a_cancelled_order_whose_id_is_in_a_hole_is_listed_as_being_refused`.

**Cost.** A cancelled order no longer names the stalled cell as what it waits for.
