# The page said "Not sent" of an order that another copy still paid

**Found by** an independent tester (a model) of the wallet's fixes. No release had it.

**How it showed.** Two orders waited in an outage, and a proxy changed to a standby. The first order's row said "Not sent", so its user entered it again. The first server came back, and the payee was paid twice.

**Cause.** The [row of a lost order](page-says-waiting-for-lost-order.md) took `not_found` for a verdict. That answer leaves the id open.

**Fix.** The row says "Unknown", and its button cancels the id. It says "Not sent" only once the id is closed.

**Test.** `page_outcomes::orders_that_were_lost_with_the_store_are_unknown_until_cancelled`. It replaces a test that demanded the wrong words.

**Cost.** One more click. Such a row cannot be dismissed while its id is open.
