# The page dropped a cancel

**Found by** an independent tester (a model).

**How it showed.** With the nodes paused and the server killed, "Cancel this payment" changed nothing. The server came back, and paid (4 of 4).

**Cause.** A cancel was one request, in the form and in an order's row alike.

**Fix.** Both go through `cancels.js`, which keeps a cancel in the tab's storage, repeats it every 0.3 s, and says that it has not arrived. It stops at an outcome, or when the wallet's lists show the order to be ending, since a later repeat could stop a request that is sent anew.

**Test.** `page_cancels::a_cancel_that_finds_no_server_is_repeated_until_it_arrives` in `lab/thistle-lab/tests/shop`.

**Cost.** A closed tab loses it, since lasting storage would show ids and amounts to the browser's next user. A server that comes back to a healthy network may pay first, and the page then says so.
