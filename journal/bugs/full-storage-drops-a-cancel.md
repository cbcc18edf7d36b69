# With full storage the browser wallet dropped a cancel

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A payment waited in an outage, and the disk was full. Cancel stopped the wallet and reloaded the page. Once there was room, the next unlock paid at once.

**Causes.** The page kept the cancel only in the wallet's files. And the browser's wallet, unlike a server, did not hold its orders at the start.

**Fix.** The tab keeps what the wallet has yet to store in its session storage, which outlasts the reload. The wallet holds the last run's orders as long as a server does.
If the tab is closed while the disk is full, nothing is left that could keep the cancel.

**Test.** `phone_wallet::a_cancel_that_the_wallet_never_stored_outlasts_a_reload`, written with the fix.

**Cost.** A payment that waited goes on 3 s later after an unlock.
