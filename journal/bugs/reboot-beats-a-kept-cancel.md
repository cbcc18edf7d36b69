# A rebooted server paid before the page's cancel arrived

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A server's machine dropped all packets for 18 s, and Cancel was pressed meanwhile. The cancel arrived 8 s after the server had started, and the order was paid.

**Cause.** [The earlier fix](restart-beats-a-kept-cancel.md) repeated a cancel only after a failure. Into silence the page sent one request and waited 35 s, and TCP's repeats soon lay further apart than a starting server holds its orders.

**Fix.** A request that has had no answer for a second gets a repeat beside it.

**Test.** `page_cancels::a_cancel_that_meets_silence_is_repeated_while_its_request_is_still_open`.

**Cost.** Up to four open requests for one cancel.
