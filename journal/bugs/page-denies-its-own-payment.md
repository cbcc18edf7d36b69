# The page said "Nothing more was sent" of the click that paid

**Found by** an independent tester (a model) of the clients.

**How it showed.** The connection broke before the answer, and Chromium sent the request again by itself. The page said that the payment had been made before, which invites a second one.

**Cause.** The page took `repeated` at a first click for proof of an earlier payment.

**Fix.** That case is gone. A repeat under a new id is "Sent", and a request is said to have been paid once.

**Test.** `a_click_whose_request_arrives_twice_is_told_that_it_paid`.

**Cost.** None.
