# "Try again" took last month's payment for a new one

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A shop had paid its rent, and 100 payments had come in since. The next rent was lost in a kill, and its retry said that the same payment "was made meanwhile".

**Cause.** A regression of [an earlier fix](try-again-pays-twice.md). The page looked for the last sent payment among only 100 events, and took none for the start of time.

**Fix.** That of [the fast clock](try-again-pays-twice-beside-a-fast-clock.md), at no cost.

**Test.** `page_retries::an_equal_payment_before_a_page_of_receipts_is_no_reason_to_ask`.
