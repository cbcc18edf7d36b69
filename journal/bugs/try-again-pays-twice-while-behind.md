# "Try again" paid twice while the server was behind

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A send was lost in a kill, and was made at a standby. The server returned during an outage, and a retry on its page paid again with no question.

**Cause.** [The search for an equal payment](try-again-pays-twice.md) trusted a history that was not up to date.

**Fix.** A retry first asks for the balance. Unless that is complete, or the wallet has this very attempt, it sends nothing and says why.

**Test.** `page_retries::a_wallet_that_is_behind_sends_no_second_try`.

**Cost.** One more request. During an outage a lost attempt is repeated only [on request](try-again-never-sends-beside-a-stall.md).
