# The page's seventh cancel did not leave the browser

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** Eight orders waited in an outage, and all were cancelled on the page. The server got six cancels, and paid the other two orders when the network returned.

**Cause.** In an outage a cancel's request stays open for 25 s, and a browser has six connections to one server.

**Fix.** At most four cancels are open. When another waits, the page ends the requests of those that the wallet's lists show it to have.

**Test.** `page_cancels::more_cancels_than_a_browser_has_connections_all_arrive_before_any_is_answered`.

**Cost.** In an outage, cancels leave four at a time, with a poll of the lists between.

**Rejected.** Ending every request after a second would starve a slow link.
