# The page said that the wallet had an order which it had lost

**Found by** an independent tester (a model) of the clients.

**How it showed.** An order waited in an outage, and the server's store came back from a backup. The page kept "The wallet has this payment" for good, and nothing was paid.

**Cause.** The page ignored a 404 once it had seen the order listed. It also followed only the last order, so the rows of earlier ones just went.

**Fix.** The last order goes back into the form, with "Try again". Every order that the tab handed over is looked up when it leaves the lists, and gets a row if the wallet has no receipt. That says "Unknown" [until its id is closed](page-says-not-sent-for-order-at-other-copy.md).

**Test.** `page_outcomes::orders_that_were_lost_with_the_store_are_unknown_until_cancelled`.

**Cost.** One more lookup for an order that waited. Those rows are in the tab's memory, so a reload keeps only the last order.
