# A refusal was shown nowhere

**Found by** an independent tester (a model), on the page.

**How it showed.** Too much was sent in an outage, and the page was closed, as it allowed. The order's row later just went away.

**Cause.** Only the tab that sent a payment asked for its outcome, and the wallet kept no more of a refused order than its reason.

**Fix.** The wallet keeps its last 100 refused orders, and `GET /v1/payments` lists them. The page shows each as "Not sent", with the reason, until it is dismissed.

**Test.** The browser test `page_orders::a_refusal_that_comes_after_the_page_was_closed_is_shown_until_it_is_dismissed`, and `cancels::the_last_refused_orders_outlive_a_restart_until_their_ids_are_paid` in `crates/wallet`.

**Cost.** A table, and a field in the API.
