# The page could not pay a request whose memo has a line break

**Found by** an independent tester (a model) of the clients, as a lead that a test then confirmed.

**How it showed.** The payment was refused, because the request "has a memo of its own".

**Cause.** A text field drops line breaks, and the page sent the field's text.

**Fix.** While the field shows the request's memo, the page sends that memo as it is.

**Test.** `a_request_whose_memo_has_line_breaks_is_paid_with_them`.

**Cost.** None.
