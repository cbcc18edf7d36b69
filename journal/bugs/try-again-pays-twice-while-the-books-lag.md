# "Try again" paid twice while the books lagged

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** A standby had paid 40,000 rows and a lost send. The server returned, and a retry just after its balance became complete paid again.

**Cause.** [The earlier fix](try-again-pays-twice-while-behind.md) asked whether the wallet was up to date, but read the history from the books.

**Fix.** The status, which waits for the books, must be complete too. That costs a retry one more request.

**Test.** `books_that_are_behind_their_wallet_allow_no_second_try_unasked`, written with the fix.
