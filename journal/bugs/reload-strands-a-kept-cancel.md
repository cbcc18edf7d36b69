# Lock or a reload stranded a kept cancel

**Found by** an independent tester (a model) of the API, the page and the browser wallet.

**How it showed.** An order waited, its server was killed, and Cancel was pressed, and then Lock or Reload. The server came back and paid.

**Cause.** Both load the page anew from the server that is down, so nothing repeated the cancel. Lock also dropped the token that the repeats need.

**Fix.** Lock hides the wallet and drops the stored token at once, but leaves the page running until the wallet has its cancels. Before a reload, the browser asks whether to leave the page.

**Test.** `page_cancels::a_page_that_keeps_a_cancel_asks_before_a_reload_and_delivers_it_after_lock` in `lab/thistle-lab/tests/shop`.

**Cost.** After such a Lock, the token or the keys stay in the page's memory until then.

**What it cannot do.** No page can refuse a reload. One who confirms it has [closed the page](page-drops-a-cancel.md), and a cancel that the server never got is then not repeated. The tester's script still shows that, since its driver confirms by itself.
A service worker could start the page without its server, but browsers allow none at a plain `http://` address of another machine.

**Since then** a restarted server [refuses the page's own orders](../orders-that-end-with-their-run.md), so their cancels need not arrive. The test is `a_restarted_server_does_not_pay_the_pages_order_whose_cancel_never_reaches_it`.

**Open.** A cancel that never arrives still loses if the order is a program's, or if the server runs on behind a cut path. The page says that the cancel has not reached the wallet.
`nor_a_programs_order` and `nor_does_a_running_server_that_the_page_cannot_reach` are expected to fail.
