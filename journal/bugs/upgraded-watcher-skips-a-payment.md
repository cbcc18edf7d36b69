# After the upgrade, a watch-only server's unpaid invoices were `unknown` for good

**Found by** an independent tester (a model) of the wallet's fixes. No release had it.

**How it showed.** A watch-only server of 0.3.0 saw an invoice paid, read that payment's page, and was stopped within a minute. After the upgrade its status was never `complete`, and rebuilt books had no event for the payment.

**Cause.** An [attempt to let such a store keep its pages](watch-only-loses-pages.md) left payments with an archiving chore out of the chronicle, as for a store with the seed. A watcher's chores say nothing of what the pages have, and it writes none, so the payment never came.

**Fix.** That attempt is undone. Every old watch-only store reads its archive again.

**Test.** `an_old_watch_only_store_chronicles_a_payment_that_it_met_just_before_its_page`.

**Cost.** One reading of the archive. The older bug was open for all such stores, until a second fix.
