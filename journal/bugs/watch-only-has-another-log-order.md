# `order=log` differed at a watch-only server

**Found by** two independent testers (models). The other called it `log-order-differs-at-a-watch-only-server`.

**How it showed.** A watch-only server billed 5 and was paid. A server with the seed then gave that reference 10. The watcher's `order=log` never had those terms, completed no invoice, and had other cursors from there on.

**Cause.** To keep its own invoice paid, the store dropped the log's terms, or after a rebuild overwrote them. The log's order read that same table.

**Fix.** The store keeps the log's terms and their place beside its own, and the log's order takes those.

**Cost.** A row for each such invoice. A store in which 0.7.0 has dropped terms lacks them until it is made anew from the view key.

**Test.** `a_watcher_that_keeps_its_own_paid_terms_lists_those_of_the_log_also_with_a_rebuilt_store` in `lab/thistle-lab/tests/shop/log_order.rs`.
